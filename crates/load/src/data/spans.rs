//! The names, attributes and events of spans and their resources, after OpenTelemetry's semantic conventions.

use super::logs::{put_path, put_stack_trace, user_id};
use super::words::{
    BAD_STATUSES, Capital, EXCEPTIONS, GOOD_STATUSES, NOUNS, USER_AGENTS, Uuid, VERBS, address,
};
use super::{Operation, Pod, Random, Span, World, put};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    Text(&'a str),
    Integer(i64),
    Double(f64),
    Boolean(bool),
}
use Value::{Boolean, Double, Integer, Text};

/// Formats a value in the scratch buffer.
macro_rules! text {
    ($scratch:expr, $($format:tt)*) => {{
        $scratch.clear();
        put!($scratch, $($format)*);
        Text($scratch)
    }};
}

impl Span {
    /// The verb and noun of the code that made the span.
    fn subject(&self) -> (&'static str, &'static str) {
        (self.site.at(2).pick(VERBS), self.site.at(3).pick(NOUNS))
    }

    fn statement(&self) -> &'static str {
        self.site.at(4).pick(&["SELECT", "SELECT", "SELECT", "UPDATE", "INSERT"])
    }

    fn status_code(&self) -> i64 {
        self.call.at(1).pick(if self.failed { BAD_STATUSES } else { GOOD_STATUSES })
    }

    /// The instrumentation library's name.
    pub fn scope(&self) -> &'static str {
        match self.operation {
            Operation::Serve { .. } | Operation::Call { .. } => "io.opentelemetry.http",
            Operation::Query | Operation::Cache | Operation::Publish => "io.opentelemetry.clients",
            Operation::Compute => "com.larkspur.tracing",
        }
    }
}

impl World {
    pub fn resource_attributes(
        &self,
        pod: &Pod,
        scratch: &mut String,
        mut add: impl FnMut(&'static str, Value),
    ) {
        let service = &self.services[pod.service];
        let mut random = service.random.at(5);
        add("service.name", Text(&service.name));
        add("service.namespace", Text(&service.namespace));
        add("service.instance.id", Text(&pod.instance));
        add(
            "service.version",
            text!(scratch, "{}.{}.{}", 1 + random.below(4), random.below(60), random.below(9)),
        );
        add("k8s.cluster.name", Text(&pod.cluster));
        add("k8s.namespace.name", Text(&service.namespace));
        add("k8s.pod.name", Text(&pod.name));
        add("k8s.node.name", Text(&pod.node));
        add("k8s.pod.uid", text!(scratch, "{}", Uuid(pod.seed, Random::new(pod.seed).bits())));
        add("cloud.region", Text(pod.region));
        add("telemetry.sdk.language", Text(random.pick(&["go", "java", "python", "nodejs"])));
    }

    pub fn span_name(&self, span: &Span, name: &mut String) {
        let (verb, noun) = span.subject();
        name.clear();
        match span.operation {
            Operation::Serve { route } => {
                let (method, path) = &self.service_of(span.slot).routes[route];
                name.extend([method, " ", path]);
            }
            Operation::Call { service, route } => {
                name.push_str(self.services[service].routes[route].0)
            }
            Operation::Query => name.extend([span.statement(), " ", noun, "s"]),
            Operation::Cache => name.push_str("GET"),
            Operation::Publish => name.extend(["send ", noun, "-events"]),
            Operation::Compute => put!(name, "{}Service.{verb}", Capital(noun)),
        }
    }

    pub fn span_attributes(
        &self,
        span: &Span,
        scratch: &mut String,
        mut add: impl FnMut(&'static str, Value),
    ) {
        let home = self.service_of(span.slot);
        let (verb, noun) = span.subject();
        let mut random = Random::new(span.span_id);
        let user = || user_id(Random::new(span.trace_id as u64));
        match span.operation {
            Operation::Serve { route } => {
                let (method, route) = &home.routes[route];
                add("http.request.method", Text(method));
                add("http.route", Text(route));
                scratch.clear();
                put_path(scratch, route, &mut span.call.at(2));
                add("url.path", Text(scratch));
                add("url.scheme", Text("http"));
                add("network.protocol.version", Text("1.1"));
                add("http.response.status_code", Integer(span.status_code()));
                add("http.response.body.size", Integer((random.spread(1.2) * 1800.0) as i64));
                if span.parent_id == 0 {
                    let mut client = Random::new(user());
                    add("client.address", text!(scratch, "{}", address(client.bits())));
                    add("user_agent.original", Text(client.pick_skewed(USER_AGENTS)));
                    add("enduser.id", text!(scratch, "{}", user()));
                    add(
                        "http.request.header.x-request-id",
                        text!(scratch, "{}", Uuid(random.bits(), random.bits())),
                    );
                } else {
                    let peer = span.site.at(random.skewed(40)).below(1 << 24);
                    add("network.peer.address", text!(scratch, "{}", address(10 << 24 | peer)));
                    add("network.peer.port", Integer(32768 + random.below(28000) as i64));
                }
            }
            Operation::Call { service, route } => {
                let callee = &self.services[service];
                let (method, route) = &callee.routes[route];
                add("http.request.method", Text(method));
                scratch.clear();
                put!(scratch, "http://{}.{}:8080", callee.name, callee.namespace);
                put_path(scratch, route, &mut span.call.at(2));
                add("url.full", Text(scratch));
                add("server.address", Text(&callee.name));
                add("server.port", Integer(8080));
                add("http.request.body.size", Integer((random.spread(1.0) * 300.0) as i64));
                add("http.response.status_code", Integer(span.status_code()));
            }
            Operation::Query => {
                let other = span.site.at(5).pick(NOUNS);
                add("db.system.name", Text("postgresql"));
                add("db.namespace", Text(home.noun));
                let query = match span.statement() {
                    "SELECT" => text!(
                        scratch,
                        "SELECT id, {other}_id, state, updated_at FROM {noun}s WHERE {other}_id = $1 LIMIT $2"
                    ),
                    "UPDATE" => text!(
                        scratch,
                        "UPDATE {noun}s SET state = $1, {other}_id = $2, updated_at = now() WHERE id = $3"
                    ),
                    _ => text!(
                        scratch,
                        "INSERT INTO {noun}s (id, {other}_id, state, created_at) VALUES ($1, $2, $3, $4)"
                    ),
                };
                add("db.query.text", query);
                add("db.operation.name", Text(span.statement()));
                add("db.client.connection.id", Integer(1000 + random.below(60_000) as i64));
                add("db.response.returned_rows", Integer(random.skewed(100) as i64));
                add(
                    "server.address",
                    text!(scratch, "{}-db-{}.internal", home.noun, random.below(3)),
                );
            }
            Operation::Cache => {
                add("db.system.name", Text("redis"));
                add("db.query.text", text!(scratch, "GET {noun}:{}", user()));
                add("cache.hit", Boolean(random.chance(0.9)));
                add("server.address", text!(scratch, "{}-redis.internal", home.noun));
            }
            Operation::Publish => {
                add("messaging.system", Text("kafka"));
                add("messaging.destination.name", text!(scratch, "{noun}-events"));
                add("messaging.destination.partition.id", text!(scratch, "{}", random.below(32)));
                add(
                    "messaging.message.id",
                    text!(scratch, "{}", Uuid(random.bits(), random.bits())),
                );
            }
            Operation::Compute => {
                add(
                    "code.function.name",
                    text!(scratch, "com.larkspur.{}.{}Service.{verb}", home.noun, Capital(noun)),
                );
                add("app.items", Integer(random.skewed(200) as i64));
                if span.site.at(5).chance(0.4) {
                    add("app.amount", Double((random.spread(1.0) * 4000.0).round() / 100.0));
                    add(
                        "app.entity.id",
                        text!(scratch, "{:016x}", Random::new(span.trace_id as u64).at(1).bits()),
                    );
                }
            }
        }
        let thread = Random::new(span.trace_id as u64).at(span.slot as u64).below(200) as i64;
        add("thread.id", Integer(20 + thread));
        add("thread.name", text!(scratch, "http-nio-8080-exec-{thread}"));
    }

    /// The name and time of a span's event, if it has one, whose attributes go to `add`.
    pub fn span_event(
        &self,
        span: &Span,
        scratch: &mut String,
        mut add: impl FnMut(&'static str, Value),
    ) -> Option<(&'static str, i64)> {
        let mut random = Random::new(span.span_id).at(1);
        let time_ns = span.start_ns + random.below((span.end_ns - span.start_ns) as u64) as i64;
        if span.failed && !matches!(span.operation, Operation::Call { .. }) {
            add("exception.type", Text(random.pick_skewed(EXCEPTIONS)));
            scratch.clear();
            put_stack_trace(scratch, self.service_of(span.slot).noun, span.site, &mut random);
            add("exception.message", Text(scratch.lines().next().unwrap_or_default()));
            add("exception.stacktrace", Text(scratch));
            return Some(("exception", time_ns));
        }
        (span.operation == Operation::Compute && span.site.at(6).chance(0.4)).then(|| {
            add("feature_flag.key", text!(scratch, "new-{}-flow", span.subject().1));
            add("feature_flag.result.variant", Text(random.pick(&["on", "off", "off"])));
            ("feature_flag.evaluation", time_ns)
        })
    }
}
