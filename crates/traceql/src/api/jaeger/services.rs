//! Services by the names that Jaeger's API shows, which are always text.

use std::collections::BTreeSet;

use base64::{Engine, prelude::BASE64_STANDARD};
use futures::future::try_join_all;
use treering_core::{Result, TimeRange};

use super::{is, is_text, texts};
use crate::{
    api::search::typed_readings,
    syntax::{Comparison, Expr, Field, Intrinsic, Stage},
    task::{NO_SERVICE, ODD_SERVICE, Querier},
    value::{Datum, Literal, Value},
};

/// Few enough for storage to answer without a scan.
const NAMES_PER_LOOK: usize = 32;

pub async fn services(querier: &Querier) -> Result<BTreeSet<String>> {
    let ((mut names, has_odd), nameless) = futures::try_join!(
        stored_names(querier),
        texts(querier, Intrinsic::Name.into(), Expr::lacks_service(), 1),
    )?;
    names.remove("");
    names.extend((has_odd || !nameless.is_empty()).then(|| NO_SERVICE.into()));
    Ok(names)
}

/// The spans of a service, by the name under which it is listed.
pub async fn is_service(querier: &Querier, name: &str) -> Result<Expr> {
    if name != NO_SERVICE {
        let text = is_text(Field::service_name(), name);
        let Some(reading) = typed_readings(name) else { return Ok(text) };
        // The number 7 is also a reading of `007` and `7.0`, but is shown as neither.
        let all = all_names(querier).await?;
        let equal = all.iter().filter(|value| is_equal(value, &reading));
        let (shown, others): (Vec<_>, Vec<_>) = equal.partition(|value| value.to_string() == name);
        let operand = Box::new(Expr::Field(Field::service_name()));
        return Ok(match (shown.is_empty(), others.is_empty()) {
            (true, _) => text,
            (false, true) => is_named(name),
            (false, false) => {
                Expr::All(vec![is_named(name), Expr::Shown { operand, text: name.into() }])
            }
        });
    }
    // That takes a scan, so it is asked only where it may find something.
    let (_, has_odd) = stored_names(querier).await?;
    let odd = has_odd.then(|| Expr::Not(Box::new(has_name())));
    Ok(Expr::Any([is_named(name), Expr::lacks_service()].into_iter().chain(odd).collect()))
}

fn is_equal(name: &Datum, reading: &Literal) -> bool {
    let name = match *name {
        Datum::Bool(truth) => Value::Bool(truth),
        Datum::Int(int) => Value::Int(int),
        Datum::FloatBits(bits) => Value::Float(f64::from_bits(bits)),
        _ => return false,
    };
    name.compare(Comparison::Equal, reading.value())
}

async fn all_names(querier: &Querier) -> Result<Vec<Datum>> {
    let all = vec![Stage::Filter(Expr::TRUE)];
    querier.tag_values(Field::service_name(), all, TimeRange::ALL, usize::MAX).await
}

fn is_named(name: &str) -> Expr {
    let typed = typed_readings(name).map(|literal| is(Field::service_name(), literal));
    Expr::Any([is_text(Field::service_name(), name)].into_iter().chain(typed).collect())
}

/// Holds for a number, a boolean or text that is not empty.
fn has_name() -> Expr {
    let tests = [
        (Comparison::Greater, Literal::Text(String::new())),
        (Comparison::Less, Literal::Int(0)),
        (Comparison::GreaterOrEqual, Literal::Int(0)),
        (Comparison::Equal, Literal::Bool(false)),
        (Comparison::Equal, Literal::Bool(true)),
    ];
    Expr::Any(tests.map(|(how, value)| Expr::compare(Field::service_name(), how, value)).into())
}

/// The names that spans are found under, and whether there are others: null, bytes, a map or `[]`.
/// Look-ups give those as text too, but they equal nothing.
async fn stored_names(querier: &Querier) -> Result<(BTreeSet<String>, bool)> {
    let names_if = |condition| texts(querier, Field::service_name(), condition, usize::MAX);
    let may_be_odd = |name: &String| {
        name.starts_with(['{', '[']) || BASE64_STANDARD.decode(name).is_ok() || name == "NaN"
    };
    let (odd, all): (Vec<_>, Vec<_>) =
        all_names(querier).await?.into_iter().partition(|value| *value == ODD_SERVICE);
    let (doubtful, mut names): (Vec<_>, Vec<_>) =
        all.iter().map(Datum::to_string).partition(may_be_odd);
    let finds =
        |name: &String| if name.is_empty() { Expr::lacks_service() } else { is_named(name) };
    let looks = doubtful.chunks(NAMES_PER_LOOK);
    let looks = looks.map(|some| names_if(Expr::Any(some.iter().map(finds).collect())));
    let found = BTreeSet::from_iter(try_join_all(looks).await?.into_iter().flatten());
    let has_odd = !odd.is_empty() || doubtful.iter().any(|name| !found.contains(name));
    names.extend(doubtful.into_iter().filter(|name| found.contains(name)));
    Ok((names.into_iter().collect(), has_odd))
}
