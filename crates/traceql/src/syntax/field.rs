//! What a query can read from a span: attributes by scope, and intrinsics.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::lexer::is_attribute_char;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AttributeScope {
    Span,
    Resource,
    Event,
    Link,
    Instrumentation,
}

impl AttributeScope {
    pub const ALL: [Self; 5] =
        [Self::Span, Self::Resource, Self::Event, Self::Link, Self::Instrumentation];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Span => "span",
            Self::Resource => "resource",
            Self::Event => "event",
            Self::Link => "link",
            Self::Instrumentation => "instrumentation",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|scope| scope.as_str() == name)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Intrinsic {
    Name,
    Duration,
    Status,
    StatusMessage,
    Kind,
    SpanId,
    ParentId,
    TraceId,
    EventName,
    EventTimeSinceStart,
    LinkTraceId,
    LinkSpanId,
    InstrumentationName,
    InstrumentationVersion,
    RootName,
    RootService,
    TraceDuration,
    ChildCount,
    NestedSetLeft,
    NestedSetRight,
    NestedSetParent,
}

impl Intrinsic {
    /// Every spelling. The first of each intrinsic is the one that replies use.
    pub const SPELLINGS: [(&str, Self); 29] = [
        ("duration", Self::Duration),
        ("name", Self::Name),
        ("status", Self::Status),
        ("statusMessage", Self::StatusMessage),
        ("kind", Self::Kind),
        ("rootName", Self::RootName),
        ("rootServiceName", Self::RootService),
        ("traceDuration", Self::TraceDuration),
        ("nestedSetLeft", Self::NestedSetLeft),
        ("nestedSetRight", Self::NestedSetRight),
        ("nestedSetParent", Self::NestedSetParent),
        ("trace:duration", Self::TraceDuration),
        ("trace:rootName", Self::RootName),
        ("trace:rootService", Self::RootService),
        ("trace:id", Self::TraceId),
        ("span:duration", Self::Duration),
        ("span:name", Self::Name),
        ("span:kind", Self::Kind),
        ("span:status", Self::Status),
        ("span:statusMessage", Self::StatusMessage),
        ("span:id", Self::SpanId),
        ("span:parentID", Self::ParentId),
        ("span:childCount", Self::ChildCount),
        ("event:name", Self::EventName),
        ("event:timeSinceStart", Self::EventTimeSinceStart),
        ("link:traceID", Self::LinkTraceId),
        ("link:spanID", Self::LinkSpanId),
        ("instrumentation:name", Self::InstrumentationName),
        ("instrumentation:version", Self::InstrumentationVersion),
    ];

    pub fn named(name: &str) -> Option<Self> {
        Self::SPELLINGS.iter().find(|(spelling, _)| *spelling == name).map(|&(_, found)| found)
    }

    pub fn as_str(self) -> &'static str {
        let spelling = Self::SPELLINGS.iter().find(|&&(_, intrinsic)| intrinsic == self);
        spelling.expect("every intrinsic has a spelling").0
    }

    /// Whether its value depends on the trace's other spans.
    pub fn needs_trace(self) -> bool {
        self >= Self::RootName
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Field {
    Intrinsic(Intrinsic),
    /// Without a scope, the span's attribute, or else its resource's.
    Attribute(Option<AttributeScope>, String),
}

impl Field {
    pub fn attribute(scope: AttributeScope, name: &str) -> Self {
        Self::Attribute(Some(scope), name.to_owned())
    }

    pub fn service_name() -> Self {
        Self::attribute(AttributeScope::Resource, "service.name")
    }

    /// The name without its scope.
    pub fn key(&self) -> &str {
        match self {
            Self::Intrinsic(intrinsic) => intrinsic.as_str(),
            Self::Attribute(_, name) => name,
        }
    }

    pub fn needs_trace(&self) -> bool {
        matches!(self, Self::Intrinsic(intrinsic) if intrinsic.needs_trace())
    }
}

impl From<Intrinsic> for Field {
    fn from(intrinsic: Intrinsic) -> Self {
        Self::Intrinsic(intrinsic)
    }
}

impl fmt::Display for Field {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::Attribute(scope, name) = self else { return f.write_str(self.key()) };
        let scope = scope.map_or("", AttributeScope::as_str);
        if name.chars().all(|c| is_attribute_char(c) && c != '"') {
            return write!(f, "{scope}.{name}");
        }
        write!(f, "{scope}.\"{}\"", name.replace('\\', "\\\\").replace('"', "\\\""))
    }
}
