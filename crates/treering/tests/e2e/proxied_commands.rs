//! A command takes no answer of a proxy's for a node's.

use std::process::{Command, Output};

use axum::{
    Router,
    http::{Method, StatusCode, Uri, header::LOCATION},
    response::{Html, IntoResponse, Response},
};

use crate::{
    harness::{TREERING, stand_in, write_file},
    senders::snappy,
};

/// Runs an import and a load of rules. The proxy gives `first` for each write, and success under
/// `/moved` and `/login`.
fn commands(first: fn(&str) -> Response) -> [Output; 2] {
    let answer = async move |method: Method, uri: Uri| match uri.path() {
        "/source/api/v1/status/buildinfo" => StatusCode::NOT_FOUND.into_response(),
        "/source/api/v1/label/__name__/values" => r#"{"data":["m"]}"#.into_response(),
        "/source/api/v1/read" => snappy(&[10, 2, 10, 0]).into_response(),
        "/api/v1/status/claims" => r#"{"comparable_from_ms":0}"#.into_response(),
        "/login" => "Sign in".into_response(),
        "/moved/api/v1/write" if method == Method::POST => StatusCode::NO_CONTENT.into_response(),
        path if path.starts_with("/moved/") => StatusCode::ACCEPTED.into_response(),
        path => first(path),
    };
    let (_runtime, url) = stand_in(Router::new().fallback(answer));
    let dir = tempfile::tempdir().unwrap();
    let rules = write_file(dir.path(), "rules.yml", "groups: []");
    let source = format!("{url}/source");
    [&["import", &source, "--start", "1", "--end", "2"][..], &["rules", "load", &rules]].map(
        |arguments| Command::new(TREERING).args(arguments).args(["--url", &url]).output().unwrap(),
    )
}

fn redirect(status: u16, to: &str) -> Response {
    (StatusCode::from_u16(status).unwrap(), [(LOCATION, to)]).into_response()
}

#[test]
fn a_write_that_ends_at_a_login_page_or_as_a_get_is_not_called_stored() {
    let fails = |first, cause| {
        for outcome in commands(first) {
            let said = String::from_utf8(outcome.stderr).unwrap();
            assert!(!outcome.status.success() && said.contains(cause), "{cause}: {said}");
        }
    };
    fails(|_| redirect(302, "/login"), "redirected to /login");
    fails(|_| redirect(307, "/login"), "redirected to /login");
    fails(|path| redirect(301, &format!("/moved{path}")), "redirected to /moved/");
    fails(|_| Html("Sign in").into_response(), "web page");
    fails(|_| "OK".into_response(), "not a node's answer");
}

#[test]
fn a_redirect_that_keeps_a_write_is_followed() {
    for outcome in commands(|path| redirect(308, &format!("/moved{path}"))) {
        assert!(outcome.status.success(), "{outcome:?}");
    }
}
