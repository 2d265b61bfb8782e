//! Clients for the bucket that a URL names.

mod bulk_delete;
mod connection;
mod credentials;
pub mod fsck;
mod metered;
mod probe;
mod spread;
mod watched;

use std::{fmt, str::FromStr, sync::Arc, time::Duration};

use anyhow::{Result, anyhow, bail, ensure};
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    azure::{AzureConfigKey, MicrosoftAzureBuilder},
    gcp::{GoogleCloudStorageBuilder, GoogleConfigKey},
    path::Path,
    prefix::PrefixStore,
};
use url::Url;

use self::{credentials::LastGood, metered::MeteredConnector, spread::Spread};

/// A bucket and a prefix in it. Credentials come from the provider's usual environment variables.
#[derive(Clone)]
pub struct Bucket {
    url: Url,
    /// Variables to use instead of the environment's. Of two with one meaning, the later holds.
    variables: Option<Arc<[(String, String)]>>,
    connector: MeteredConnector,
}

/// What a client is for, which decides how it retries.
#[derive(Clone, Copy)]
pub enum Traffic {
    /// The map, whose poller retries at once by itself.
    Control,
    /// Logs, manifests and files.
    Data,
    /// A command that a person is waiting for.
    Command,
}

impl FromStr for Bucket {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        const EXPECTED: &str =
            "expected s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX";
        let url = Url::parse(text).map_err(|_| anyhow!(EXPECTED))?;
        ensure!(matches!(url.scheme(), "s3" | "gs" | "az") && url.has_host(), EXPECTED);
        ensure!(
            url.username().is_empty() && url.password().is_none(),
            "credentials go in the environment, not in the URL"
        );
        Ok(Self { url, variables: None, connector: MeteredConnector::default() })
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.url.fmt(f)
    }
}

impl Bucket {
    /// The same bucket, with these variables in place of all of this process's own.
    pub fn with_variables(self, variables: impl IntoIterator<Item = (String, String)>) -> Self {
        Self { variables: Some(variables.into_iter().collect()), ..self }
    }

    pub fn is_s3(&self) -> bool {
        self.url.scheme() == "s3"
    }

    /// The endpoint of an S3-compatible store. Two such stores may have buckets of the same name.
    pub fn endpoint(&self) -> Option<String> {
        endpoints_of(&self.s3_builder()).filter(|_| self.is_s3())
    }

    /// Where the bucket's name holds: in one S3-compatible store, in one Azure account, or everywhere.
    pub fn namespace(&self) -> [Option<String>; 2] {
        match self.url.scheme() {
            "az" => [AzureConfigKey::AccountName, AzureConfigKey::Endpoint]
                .map(|key| self.azure_builder().get_config_value(&key)),
            _ => [None, self.endpoint()],
        }
    }

    fn azure_builder(&self) -> MicrosoftAzureBuilder {
        self.builder("AZURE_", MicrosoftAzureBuilder::from_env, MicrosoftAzureBuilder::with_config)
    }

    fn s3_builder(&self) -> AmazonS3Builder {
        self.builder("AWS_", AmazonS3Builder::from_env, AmazonS3Builder::with_config)
    }

    /// A provider's builder, set up from the variables whose names have its prefix.
    fn builder<Builder: Default, Key: FromStr>(
        &self,
        prefix: &str,
        from_env: fn() -> Builder,
        with_config: fn(Builder, Key, String) -> Builder,
    ) -> Builder {
        let Some(variables) = &self.variables else { return from_env() };
        let known = variables.iter().filter(|(name, _)| name.starts_with(prefix));
        let known =
            known.filter_map(|(name, value)| Some((name.to_lowercase().parse().ok()?, value)));
        known.fold(Builder::default(), |builder, (key, value)| {
            with_config(builder, key, value.clone())
        })
    }

    /// The bytes a second of the fastest large body that any of its clients got since the last call.
    pub fn take_best_speed(&self) -> Option<f64> {
        self.connector.take_best_speed()
    }

    /// A client with connections of its own.
    pub fn connect(&self, traffic: Traffic) -> Result<Arc<dyn ObjectStore>> {
        // The cluster retries for itself. It also watches most requests, and those have no time limit.
        let (max_retries, timeout) = match traffic {
            Traffic::Control => (0, "10s"),
            Traffic::Data => (0, "300s"),
            Traffic::Command => (5, "60s"),
        };
        let backoff = BackoffConfig {
            init_backoff: Duration::from_millis(20),
            max_backoff: Duration::from_secs(1),
            base: 3.0,
        };
        let retry = RetryConfig { backoff, max_retries, retry_timeout: Duration::from_secs(10) };
        let url = self.url.as_str();
        let key = ClientConfigKey::Timeout;
        let store: Arc<dyn ObjectStore> = match self.url.scheme() {
            "s3" => {
                let builder = self.s3_builder().with_url(url).with_retry(retry);
                self.connect_s3(builder.with_config(AmazonS3ConfigKey::Client(key), timeout))?
            }
            "gs" => {
                let builder = self.builder(
                    "GOOGLE_",
                    GoogleCloudStorageBuilder::from_env,
                    GoogleCloudStorageBuilder::with_config,
                );
                let builder = builder.with_url(url).with_retry(retry);
                let builder = builder.with_config(GoogleConfigKey::Client(key), timeout);
                let builder = builder.with_http_connector(self.connector.clone());
                let credentials = LastGood::wrap(builder.clone().build()?.credentials());
                Arc::new(builder.with_credentials(credentials).build()?)
            }
            _ => {
                let builder = self.azure_builder().with_url(url).with_retry(retry);
                let builder = builder.with_config(AzureConfigKey::Client(key), timeout);
                let builder = builder.with_http_connector(self.connector.clone());
                let credentials = LastGood::wrap(builder.clone().build()?.credentials());
                Arc::new(builder.with_credentials(credentials).build()?)
            }
        };
        Ok(Arc::new(PrefixStore::new(store, Path::from_url_path(self.url.path())?)))
    }

    fn build_s3(builder: AmazonS3Builder) -> Result<Arc<dyn ObjectStore>> {
        let credentials = LastGood::wrap(builder.clone().build()?.credentials());
        Ok(Arc::new(builder.with_credentials(credentials).build()?))
    }

    fn connect_s3(&self, mut builder: AmazonS3Builder) -> Result<Arc<dyn ObjectStore>> {
        builder = builder.with_unsigned_payload(true).with_http_connector(self.connector.clone());
        let Some(endpoints) = endpoints_of(&builder) else {
            return Self::build_s3(builder);
        };
        let plain = endpoints.starts_with("http://");
        if plain && builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_none() {
            bail!(
                "no credentials for {endpoints}: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            );
        }
        let connect = |endpoint| {
            let builder = builder.clone().with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
            // Without TLS, only the signature lets the store refuse a body that was damaged on its way.
            Self::build_s3(builder.with_allow_http(plain).with_unsigned_payload(!plain))
        };
        let mut stores =
            endpoints.split(',').map(connect).collect::<Result<Vec<Arc<dyn ObjectStore>>>>()?;
        Ok(if stores.len() == 1 { stores.remove(0) } else { Arc::new(Spread(stores)) })
    }
}

fn endpoints_of(builder: &AmazonS3Builder) -> Option<String> {
    let by_precedence = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    by_precedence.iter().find_map(|key| builder.get_config_value(key))
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
    };
    use treering_devstore::{Args, BUCKET, SECRET_ACCESS_KEY, Store};

    use super::*;

    #[test]
    fn containers_of_one_name_in_two_azure_accounts_are_two() {
        let of = |account: &str| {
            let bucket: Bucket = "az://telemetry/prod".parse().unwrap();
            bucket
                .with_variables([("AZURE_STORAGE_ACCOUNT_NAME".into(), account.into())])
                .namespace()
        };
        assert_eq!(of("west"), of("west"));
        assert_ne!(of("west"), of("east"));
    }

    /// No request's head has it.
    const FRAGILE: u8 = 0xfe;

    /// Passes a connection on, and flips a bit of each fragile byte that the client sends.
    async fn damage(near: TcpStream, far: TcpStream) -> std::io::Result<()> {
        let (mut requests, mut client) = near.into_split();
        let (mut replies, mut store) = far.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut replies, &mut client).await });
        let mut buffer = Vec::new();
        while requests.read_buf(&mut buffer).await? > 0 {
            let damaged = buffer.drain(..).map(|byte| byte ^ u8::from(byte == FRAGILE));
            store.write_all(&Vec::from_iter(damaged)).await?;
        }
        Ok(())
    }

    #[tokio::test]
    async fn a_put_that_is_damaged_on_a_link_without_tls_is_not_acknowledged() {
        let listen = ([127, 0, 0, 1], 0).into();
        let latency = "0s".parse().unwrap();
        let args = Args { listen, dir: None, memory: true, memory_limit: None, latency };
        let store = Store::start(args).await.unwrap();
        let address = store.url().replace("http://", "");
        let link = TcpListener::bind(listen).await.unwrap();
        let endpoint = format!("http://{}", link.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((near, _)) = link.accept().await {
                tokio::spawn(damage(near, TcpStream::connect(&address).await.unwrap()));
            }
        });
        let variables = [
            ("AWS_ENDPOINT", &*endpoint),
            ("AWS_ACCESS_KEY_ID", "test"),
            ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY),
        ];
        let bucket = format!("s3://{BUCKET}/p").parse::<Bucket>().unwrap();
        let bucket = bucket.with_variables(variables.map(|(name, to)| (name.into(), to.into())));
        let client = bucket.connect(Traffic::Data).unwrap();

        client.put(&"sound".into(), vec![1; 99].into()).await.unwrap();
        client.put(&"damaged".into(), vec![FRAGILE; 99].into()).await.unwrap_err();
        client.get(&"damaged".into()).await.unwrap_err();
    }
}
