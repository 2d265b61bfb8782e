//! OTLP's message descriptors as plain tables. Each step through `prost-reflect`'s own takes a hash
//! and a count that all threads share.

use std::sync::LazyLock;

use prost_reflect::{DescriptorPool, Kind, MessageDescriptor};
use treering_core::Signal;

pub(super) struct MessageType {
    pub descriptor: MessageDescriptor,
    fields: Vec<FieldType>,
}

pub(super) struct FieldType {
    pub name: String,
    pub json_name: String,
    pub number: u32,
    pub kind: Kind,
    pub is_list: bool,
    pub is_in_oneof: bool,
    /// The place of the field's type in [`MESSAGES`].
    message: Option<usize>,
}

static MESSAGES: LazyLock<Vec<MessageType>> = LazyLock::new(|| {
    let pool = DescriptorPool::decode(opentelemetry_proto::DESCRIPTORS);
    let all = Vec::from_iter(pool.expect("the descriptors are valid").all_messages());
    let each = all.iter().map(|message| {
        let fields = message.fields().map(|field| FieldType {
            name: field.name().into(),
            json_name: field.json_name().into(),
            number: field.number(),
            kind: field.kind(),
            is_list: field.is_list(),
            is_in_oneof: field.containing_oneof().is_some(),
            message: all.iter().position(|message| field.kind().as_message() == Some(message)),
        });
        MessageType { descriptor: message.clone(), fields: fields.collect() }
    });
    each.collect()
});

impl MessageType {
    pub fn of_request(signal: Signal) -> &'static Self {
        let name = ["MetricsData", "LogsData", "TracesData"][signal as usize];
        MESSAGES
            .iter()
            .find(|message| message.descriptor.name() == name)
            .expect("OTLP has this message")
    }

    #[inline]
    pub fn field(&self, name: &[u8]) -> Option<&FieldType> {
        let usual = self.fields.iter().find(|field| field.json_name.as_bytes() == name);
        usual.or_else(|| self.fields.iter().find(|field| field.name.as_bytes() == name))
    }
}

impl FieldType {
    #[inline]
    pub fn message(&self) -> Option<&'static MessageType> {
        Some(&MESSAGES[self.message?])
    }
}
