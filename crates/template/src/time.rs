//! Times in templates. Go's layouts, such as `2006-01-02`, are translated for `jiff`.

use jiff::{
    Timestamp, civil,
    fmt::strtime,
    tz::{Offset, TimeZone},
};

use super::{Outcome, functions::Call, value::Value};

/// Go's zero time, which a failed parse gives.
const YEAR_ONE: Timestamp = Timestamp::constant(-62_135_596_800, 0);

/// Where one element starts like another, the longer comes first.
const ELEMENTS: &[(&str, &str)] = &[
    ("January", "%B"),
    ("Jan", "%b"),
    ("Monday", "%A"),
    ("Mon", "%a"),
    ("2006", "%Y"),
    ("_2006", "_%Y"),
    ("002", "%j"),
    ("01", "%m"),
    ("02", "%d"),
    ("03", "%I"),
    ("04", "%M"),
    ("05", "%S"),
    ("06", "%y"),
    ("15", "%H"),
    ("_2", "%e"),
    ("1", "%-m"),
    ("2", "%-d"),
    ("3", "%-I"),
    ("4", "%-M"),
    ("5", "%-S"),
    ("PM", "%p"),
    ("pm", "%P"),
    ("-07:00", "%:z"),
    ("-0700", "%z"),
    ("-07", "%:::z"),
    ("Z07:00", "%:z"),
    ("Z0700", "%z"),
    ("Z07", "%:::z"),
    ("%", "%%"),
];

#[derive(Clone, Copy, Debug)]
pub struct Time<'a> {
    instant: Timestamp,
    offset: Offset,
    zone: &'a str,
}

impl<'a> Time<'a> {
    fn utc(instant: Timestamp) -> Self {
        Self { instant, offset: Offset::UTC, zone: "UTC" }
    }

    pub fn from_nanos(nanos: i64) -> Self {
        Self::utc(Timestamp::from_nanosecond(nanos.into()).unwrap_or(YEAR_ONE))
    }

    pub fn now() -> Self {
        Self::utc(Timestamp::now())
    }

    pub fn format(self, layout: &str) -> String {
        let format = translate(layout, self.zone, self.offset == Offset::UTC, false);
        strtime::format(format, &self.instant.to_zoned(self.offset.to_time_zone()))
            .unwrap_or_default()
    }

    pub fn method(self, name: &str, call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
        let local = self.offset.to_datetime(self.instant);
        Ok(Value::Int(match name {
            "Format" => return call.keep(&self.format(call.text(0)?)),
            "String" => return call.keep(&Value::Time(self).to_string()),
            "Month" => return call.keep(&self.format("January")),
            "Weekday" => return call.keep(&self.format("Monday")),
            "UTC" | "Local" => return Ok(Value::Time(Self::utc(self.instant))),
            "IsZero" => return Ok(Value::Bool(self.instant == YEAR_ONE)),
            "Unix" => self.instant.as_second(),
            "UnixMilli" => self.instant.as_millisecond(),
            "UnixMicro" => self.instant.as_microsecond(),
            "UnixNano" => self.instant.as_nanosecond() as i64,
            "Year" => local.year().into(),
            "YearDay" => local.day_of_year().into(),
            "Day" => local.day().into(),
            "Hour" => local.hour().into(),
            "Minute" => local.minute().into(),
            "Second" => local.second().into(),
            "Nanosecond" => local.subsec_nanosecond().into(),
            _ => Err(format!("the method {name} of a time is not supported"))?,
        }))
    }
}

/// `zone` is the text that stands for `MST`, and `zulu` whether `Z` stands for the offset.
fn translate(layout: &str, zone: &str, zulu: bool, parsing: bool) -> String {
    let mut out = String::new();
    let mut rest = layout;
    while let Some(first) = rest.chars().next() {
        let mut length = first.len_utf8();
        let digits = |digit: u8| rest.bytes().skip(1).take_while(|&byte| byte == digit).count();
        let places = if first == '.' || first == ',' { digits(b'0').max(digits(b'9')) } else { 0 };
        if places > 0 && !rest[1 + places..].starts_with(|c: char| c.is_ascii_digit()) {
            match (first, &rest[1..2], parsing) {
                (',', _, _) => out.push_str(&format!(",%{}f", places.min(9))),
                (_, _, true) => {}
                (_, "0", _) => out.push_str(&format!(".%{}f", places.min(9))),
                _ => out.push_str("%.f"),
            }
            length += places;
        } else if rest.starts_with("MST") {
            out.push_str(zone);
            length = 3;
        } else if let Some((element, code)) = ELEMENTS.iter().find(|(e, _)| rest.starts_with(e)) {
            out.push_str(if first == 'Z' && zulu { "Z" } else { code });
            // Go takes a fraction after the seconds whether or not the layout has one.
            out.push_str(if parsing && *code == "%S" { "%.f" } else { "" });
            length = element.len();
        } else {
            out.push(first);
        }
        rest = &rest[length..];
    }
    out
}

pub fn parse<'a>(call: &Call<'_, 'a>, layout: &str, zone: &str, text: &str) -> Outcome<Value<'a>> {
    let zone = TimeZone::get(zone).unwrap_or(TimeZone::UTC);
    let mut capitals = text.split(|c: char| !c.is_ascii_uppercase());
    let named = capitals.find(|word| word.len() >= 3).unwrap_or("UTC");
    let attempt = |zulu: bool| {
        let fields = strtime::parse(translate(layout, named, zulu, true), text).ok()?;
        let date = fields.to_date().or_else(|_| {
            let month = fields.month().unwrap_or(1);
            let day = fields.day().unwrap_or(1);
            civil::Date::new(fields.year().unwrap_or(0), month, day)
        });
        let local = date.ok()?.to_datetime(fields.to_time().unwrap_or_default());
        let stated = fields.offset().or(zulu.then_some(Offset::UTC)).map(Offset::to_time_zone);
        let zone = stated.as_ref().unwrap_or(&zone);
        let instant = zone.to_timestamp(local).ok()?;
        let info = zone.to_offset_info(instant);
        let zone = call.record.arena.alloc_str(info.abbreviation());
        Some(Time { instant, offset: info.offset(), zone })
    };
    Ok(Value::Time(attempt(false).or_else(|| attempt(true)).unwrap_or(Time::utc(YEAR_ONE))))
}

/// Formats a time or a count of seconds, in UTC. As in Loki, anything else stands for now.
pub fn date<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let instant = match call.arguments[1] {
        Value::Time(time) => time.instant,
        Value::Int(seconds) => Timestamp::from_second(seconds).map_err(|e| e.to_string())?,
        _ => Timestamp::now(),
    };
    call.keep(&Time::utc(instant).format(call.text(0)?))
}

/// The number of digits tells the unit, from days to nanoseconds.
pub fn from_epoch<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let text = call.text(0)?;
    let unit_nanos = match text.len() {
        5 => Some(86_400_000_000_000),
        digits @ (10 | 13 | 16 | 19) => Some(10i64.pow(19 - digits as u32)),
        _ => None,
    };
    let nanos = unit_nanos.and_then(|unit| text.parse::<i64>().ok()?.checked_mul(unit));
    Ok(Value::Time(Time::from_nanos(nanos.ok_or(format!("unable to parse time '{text}'"))?)))
}

pub fn to_epoch<'a>(call: &Call<'_, 'a>, method: &str) -> Outcome<Value<'a>> {
    match call.arguments[0] {
        Value::Time(time) => call.keep(&time.method(method, call)?.to_string()),
        _ => Err(call.mismatch(0, "time.Time").into()),
    }
}
