//! Names every part of a span. Attributes and intrinsics are stored and searched alike.

use serde::{Deserialize, Serialize};

pub type TraceId = [u8; 16];

macro_rules! places {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Where in a span a value stands. The order is part of the storage format.
        #[derive(
            Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub enum Place {
            $($(#[$doc])* $name,)*
        }

        impl Place {
            pub(crate) fn from_stored(number: u8) -> Option<Self> {
                [$(Self::$name,)*].get(usize::from(number)).copied()
            }
        }
    };
}

places! {
    ResourceAttribute,
    ResourceDroppedAttributes,
    ResourceEntity,
    ResourceSchemaUrl,
    /// A string that every span has, like `ScopeVersion`.
    ScopeName,
    ScopeVersion,
    ScopeAttribute,
    ScopeDroppedAttributes,
    ScopeSchemaUrl,
    /// A string that every span has.
    Name,
    /// OTLP's number, which every span has.
    Kind,
    /// OTLP's number (0 unset, 1 ok, 2 error), which every span has.
    StatusCode,
    /// A string, which is absent where it is empty.
    StatusMessage,
    TraceState,
    Flags,
    SpanAttribute,
    DroppedAttributes,
    DroppedEvents,
    DroppedLinks,
    /// Nanoseconds since the span's start. Each event begins with one.
    EventOffset,
    /// A string that every event has.
    EventName,
    EventAttribute,
    EventDroppedAttributes,
    /// Bytes. Each link begins with one.
    LinkTraceId,
    /// Bytes, which every link has.
    LinkSpanId,
    LinkTraceState,
    LinkFlags,
    LinkAttribute,
    LinkDroppedAttributes,
}

impl Place {
    /// Whether it belongs to the resource or scope, which many spans share.
    pub(crate) fn in_origin(self) -> bool {
        self < Self::Name
    }

    pub(crate) fn in_resource(self) -> bool {
        self < Self::ScopeName
    }

    /// The place with which each event or link begins, if this one belongs to either.
    pub(crate) fn item_opener(self) -> Option<Self> {
        [Self::LinkTraceId, Self::EventOffset].into_iter().find(|&opener| opener <= self)
    }

    pub fn is_attribute(self) -> bool {
        use Place::*;
        matches!(
            self,
            ResourceAttribute | ScopeAttribute | SpanAttribute | EventAttribute | LinkAttribute
        )
    }
}

/// An attribute, or an intrinsic, whose key is empty. Files store it as it is declared.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Field {
    pub place: Place,
    pub key: String,
}

impl Field {
    pub fn new(place: Place, key: impl Into<String>) -> Self {
        Self { place, key: key.into() }
    }

    pub fn service() -> Self {
        Self::new(Place::ResourceAttribute, SERVICE_KEY)
    }

    /// The name of a span without a parent. Other spans may lack it, which spares a reader of whole
    /// traces most of their blocks' values.
    pub fn root_name() -> Self {
        Self::new(Place::Name, ROOT_KEY)
    }

    /// The trace and the [kind](REFERENCE_TYPE) of each of such a span's links, likewise.
    pub fn root_links() -> [Self; 2] {
        [Place::LinkTraceId, Place::LinkSpanId].map(|place| Self::new(place, ROOT_KEY))
    }

    /// The stored field, if this is one that only spans without a parent need have.
    pub(crate) fn of_any_span(&self) -> Option<Self> {
        match self.place {
            place if place.is_attribute() || self.key != ROOT_KEY => None,
            Place::LinkSpanId => Some(Self::new(Place::LinkAttribute, REFERENCE_TYPE)),
            place => Some(place.into()),
        }
    }

    pub(crate) fn is_service(&self) -> bool {
        self.place == Place::ResourceAttribute && self.key == SERVICE_KEY
    }

    /// Whether a segment's blocks have it without their values.
    pub(crate) fn is_in_front(&self) -> bool {
        self.place <= Place::StatusCode
    }

    /// Whether each file lists its values.
    pub(crate) fn is_listed(&self) -> bool {
        self.is_service() || matches!(self.place, Place::Name | Place::Kind)
    }

    /// Whether spans that share their resource, scope, name and kind have the same values for it.
    pub(crate) fn is_told_by_example(&self) -> bool {
        self.place <= Place::Kind
    }
}

/// The attribute of a link that stands for an OpenTracing reference.
pub const REFERENCE_TYPE: &str = "opentracing.ref_type";
const ROOT_KEY: &str = "root";
pub(crate) const SERVICE_KEY: &str = "service.name";

impl From<Place> for Field {
    fn from(place: Place) -> Self {
        Self::new(place, "")
    }
}
