//! The S3 operations that the store answers, with S3's own status for each failed condition.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use s3s::auth::{S3Auth, SecretKey};
use s3s::dto::{
    CommonPrefix, DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput,
    DeletedObject, ETag, ETagCondition, GetObjectInput, GetObjectOutput, HeadBucketInput,
    HeadBucketOutput, HeadObjectInput, HeadObjectOutput, ListObjectsV2Input, ListObjectsV2Output,
    PutObjectInput, PutObjectOutput, StreamingBlob,
};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, S3, S3Request, S3Response, S3Result, s3_error};

use crate::objects::{Listed, Object, Objects};
use crate::{BUCKET, SECRET_ACCESS_KEY};

/// S3's limit on the keys in one listing or deletion.
const MOST_KEYS: usize = 1000;

pub fn service(objects: Arc<Objects>) -> S3Service {
    let mut builder = S3ServiceBuilder::new(Bucket(objects));
    builder.set_auth(AnyKeyId);
    builder.build()
}

/// Passes the chunks on without copying them.
pub fn body_of(mut chunks: Vec<Bytes>) -> Body {
    if chunks.len() <= 1 {
        return chunks.pop().unwrap_or_default().into();
    }
    StreamingBlob::wrap(futures::stream::iter(chunks.into_iter().map(std::io::Result::Ok))).into()
}

struct AnyKeyId;

#[async_trait::async_trait]
impl S3Auth for AnyKeyId {
    async fn get_secret_key(&self, _key_id: &str) -> S3Result<SecretKey> {
        Ok(SECRET_ACCESS_KEY.into())
    }
}

struct Bucket(Arc<Objects>);

impl Bucket {
    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Objects) -> S3Result<T> + Send + 'static,
    ) -> S3Result<T> {
        if !self.0.are_on_disk() {
            return work(&self.0);
        }
        let objects = self.0.clone();
        tokio::task::spawn_blocking(move || work(&objects))
            .await
            .map_err(|error| s3_error!(error, InternalError))?
    }
}

fn name(bucket: &str, key: &str) -> S3Result<String> {
    if bucket != BUCKET {
        return Err(s3_error!(NoSuchBucket, "this store's only bucket is {BUCKET}"));
    }
    Ok(format!("{bucket}/{key}"))
}

fn key_of(name: &str) -> String {
    name[BUCKET.len() + 1..].to_owned()
}

fn etag(object: &Object) -> Option<ETag> {
    Some(ETag::Strong(object.etag()))
}

fn matches(condition: &ETagCondition, object: &Object) -> bool {
    condition.as_etag().is_none_or(|wanted| wanted.value() == object.etag())
}

fn check_read(
    if_match: Option<&ETagCondition>,
    if_none_match: Option<&ETagCondition>,
    object: &Object,
) -> S3Result {
    if if_match.is_some_and(|condition| !matches(condition, object)) {
        return Err(s3_error!(PreconditionFailed));
    }
    if if_none_match.is_some_and(|condition| matches(condition, object)) {
        return Err(s3_error!(NotModified));
    }
    Ok(())
}

#[async_trait::async_trait]
impl S3 for Bucket {
    async fn head_bucket(
        &self,
        request: S3Request<HeadBucketInput>,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        name(&request.input.bucket, "").map(|_| S3Response::new(HeadBucketOutput::default()))
    }

    async fn put_object(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let is_encrypted = request.input.server_side_encryption.is_some();
        let PutObjectInput { bucket, key, body, if_match, if_none_match, .. } = request.input;
        let name = name(&bucket, &key)?;
        let chunks = body.map_or_else(Body::empty, Body::from).try_collect::<Vec<_>>().await;
        let chunks = chunks.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
        let allow = move |current: Option<&Object>| match current {
            None if if_match.is_some() => Err(s3_error!(NoSuchKey)),
            None => Ok(()),
            Some(object) => check_read(if_match.as_ref(), if_none_match.as_ref(), object)
                .map_err(|_| s3_error!(PreconditionFailed)),
        };
        let object =
            self.blocking(move |objects| objects.put(name, chunks, is_encrypted, allow)).await?;
        Ok(S3Response::new(PutObjectOutput { e_tag: etag(&object), ..Default::default() }))
    }

    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let GetObjectInput { bucket, key, range: asked, if_match, if_none_match, .. } =
            request.input;
        let name = name(&bucket, &key)?;
        let choose = move |object: &Object| {
            check_read(if_match.as_ref(), if_none_match.as_ref(), object)?;
            Ok(asked.map_or(Ok(0..object.size), |range| range.check(object.size))?)
        };
        let (object, range, chunks) =
            self.blocking(move |objects| objects.get(&name, choose)).await?;
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range: asked.map(|_| {
                format!("bytes {}-{}/{}", range.start, range.end.saturating_sub(1), object.size)
            }),
            e_tag: etag(&object),
            last_modified: Some(object.modified.into()),
            body: Some(body_of(chunks).into()),
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let input = request.input;
        let object =
            self.0.head(&name(&input.bucket, &input.key)?).ok_or_else(|| s3_error!(NoSuchKey))?;
        check_read(input.if_match.as_ref(), input.if_none_match.as_ref(), &object)?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(object.size as i64),
            e_tag: etag(&object),
            last_modified: Some(object.modified.into()),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        let name = name(&request.input.bucket, &request.input.key)?;
        self.blocking(move |objects| objects.delete(&name)).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        if delete.objects.len() > MOST_KEYS {
            return Err(s3_error!(MalformedXML, "a request may delete at most {MOST_KEYS} keys"));
        }
        let delete_all = move |objects: &Objects| {
            let delete_one = |key: String| {
                objects.delete(&name(&bucket, &key)?)?;
                Ok(DeletedObject { key: Some(key), ..Default::default() })
            };
            delete.objects.into_iter().map(|object| delete_one(object.key)).collect()
        };
        let deleted = self.blocking(delete_all).await?;
        let deleted = (delete.quiet != Some(true)).then_some(deleted);
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let input = request.input;
        let prefix = name(&input.bucket, input.prefix.as_deref().unwrap_or_default())?;
        let after = input.continuation_token.as_ref().or(input.start_after.as_ref());
        let after = after.map_or(Ok(String::new()), |key| name(&input.bucket, key))?;
        let limit =
            input.max_keys.map_or(MOST_KEYS, |limit| limit.clamp(0, MOST_KEYS as i32) as usize);
        let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
        let mut listed = self.0.list(&prefix, delimiter, &after, limit + 1);
        let truncated = limit > 0 && listed.len() > limit;
        listed.truncate(limit);
        let last =
            listed.last().map(|(Listed::Object(name, _) | Listed::Prefix(name))| key_of(name));
        let key_count = listed.len() as i32;
        let mut contents = Vec::new();
        let mut prefixes = Vec::new();
        for entry in listed {
            match entry {
                Listed::Prefix(name) => prefixes.push(CommonPrefix { prefix: Some(key_of(&name)) }),
                Listed::Object(name, object) => contents.push(s3s::dto::Object {
                    key: Some(key_of(&name)),
                    size: Some(object.size as i64),
                    e_tag: etag(&object),
                    last_modified: Some(object.modified.into()),
                    ..Default::default()
                }),
            }
        }
        Ok(S3Response::new(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: input.prefix,
            delimiter: input.delimiter,
            max_keys: Some(limit as i32),
            key_count: Some(key_count),
            is_truncated: Some(truncated),
            next_continuation_token: last.filter(|_| truncated),
            contents: Some(contents),
            common_prefixes: Some(prefixes),
            ..Default::default()
        }))
    }
}
