//! libyaml's events. Prometheus's reader descends from libyaml, so both take the same syntax.

use std::{
    ffi::{CStr, c_char},
    marker::PhantomData,
    mem::MaybeUninit,
};

use unsafe_libyaml_norway::{
    YAML_ALIAS_EVENT, YAML_DOCUMENT_END_EVENT, YAML_DOCUMENT_START_EVENT, YAML_MAPPING_START_EVENT,
    YAML_PLAIN_SCALAR_STYLE, YAML_READER_ERROR, YAML_SCALAR_EVENT, YAML_SEQUENCE_START_EVENT,
    YAML_STREAM_START_EVENT, YAML_UTF8_ENCODING, yaml_event_delete, yaml_event_t,
    yaml_parser_delete, yaml_parser_initialize, yaml_parser_parse, yaml_parser_set_encoding,
    yaml_parser_set_input_string, yaml_parser_t,
};

use super::Error;

pub enum Kind {
    Alias(String),
    Scalar {
        text: String,
        tag: Option<String>,
        is_plain: bool,
    },
    ListStart,
    MapStart,
    /// Of a list, a map or the text.
    End,
}

pub struct Event {
    pub kind: Kind,
    pub anchor: Option<String>,
    pub line: u64,
}

pub struct Events<'a> {
    /// The parser points to itself, and so is reached only through this pointer, until it is dropped.
    parser: *mut yaml_parser_t,
    text: PhantomData<&'a str>,
}

impl<'a> Events<'a> {
    pub fn new(text: &'a str) -> Self {
        let parser = Box::into_raw(Box::<yaml_parser_t>::new_uninit()).cast();
        // SAFETY: The first call fills the parser, and `text` outlives it.
        unsafe {
            assert!(yaml_parser_initialize(parser).ok);
            yaml_parser_set_encoding(parser, YAML_UTF8_ENCODING);
            yaml_parser_set_input_string(parser, text.as_ptr(), text.len() as u64);
        }
        Self { parser, text: PhantomData }
    }

    /// The documents' values follow each other, with nothing between them.
    pub fn next(&mut self) -> Result<Event, Error> {
        loop {
            let mut event = MaybeUninit::uninit();
            // SAFETY: The parser is initialised. On success it has filled the event, which is
            // copied before it is freed. On failure, its problem is null or a static C string.
            unsafe {
                if !yaml_parser_parse(self.parser, event.as_mut_ptr()).ok {
                    let parser = &*self.parser;
                    let problem = copy_text(parser.problem.cast()).unwrap_or_default();
                    return Err(match parser.error {
                        YAML_READER_ERROR => {
                            Error::new(format!("{problem} at byte {}", parser.problem_offset))
                        }
                        _ => Error::new(problem).at(parser.problem_mark.line + 1),
                    });
                }
                let copied = copy(event.assume_init_ref());
                yaml_event_delete(event.as_mut_ptr());
                if let Some(event) = copied {
                    return Ok(event);
                }
            }
        }
    }
}

impl Drop for Events<'_> {
    fn drop(&mut self) {
        // SAFETY: `new` made it from a box and initialised it, and nothing else holds it.
        unsafe {
            yaml_parser_delete(self.parser);
            drop(Box::from_raw(self.parser));
        }
    }
}

/// # Safety
/// The parser has given `event`, and it has not been freed.
unsafe fn copy(event: &yaml_event_t) -> Option<Event> {
    // SAFETY: The type says which part of the union is set, and that part owns its texts.
    let (kind, anchor) = unsafe {
        match event.type_ {
            YAML_ALIAS_EVENT => (Kind::Alias(copy_text(event.data.alias.anchor)?), None),
            YAML_SCALAR_EVENT => {
                let scalar = &event.data.scalar;
                let bytes = std::slice::from_raw_parts(scalar.value, scalar.length as usize);
                let text = String::from_utf8_lossy(bytes).into();
                let tag = copy_text(scalar.tag);
                let is_plain = scalar.style == YAML_PLAIN_SCALAR_STYLE;
                (Kind::Scalar { text, tag, is_plain }, copy_text(scalar.anchor))
            }
            YAML_SEQUENCE_START_EVENT => {
                (Kind::ListStart, copy_text(event.data.sequence_start.anchor))
            }
            YAML_MAPPING_START_EVENT => {
                (Kind::MapStart, copy_text(event.data.mapping_start.anchor))
            }
            YAML_STREAM_START_EVENT | YAML_DOCUMENT_START_EVENT | YAML_DOCUMENT_END_EVENT => {
                return None;
            }
            _ => (Kind::End, None),
        }
    };
    Some(Event { kind, anchor, line: event.start_mark.line + 1 })
}

/// # Safety
/// `text` is null or a C string.
unsafe fn copy_text(text: *const u8) -> Option<String> {
    // SAFETY: As the caller has promised.
    (!text.is_null())
        .then(|| unsafe { CStr::from_ptr(text.cast::<c_char>()) }.to_string_lossy().into())
}
