//! Decides who may use the API.
//!
//! The token keeps out other users of the machine. The `Host` check defeats DNS rebinding, and the
//! `Origin` check other sites. There are no cookies, which browsers send to every port of a host.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use subtle::ConstantTimeEq;

use super::error::ApiError;
use super::types::Login;

/// Long enough to copy a URL by hand, short enough to be useless in a browser's history.
const LOGIN_CODE_LIFETIME: Duration = Duration::from_secs(600);

/// The most unused login codes. A further one replaces the oldest.
const MAX_LOGIN_CODE_COUNT: usize = 64;

/// The secrets of one run of a node.
pub(super) struct Guard {
    hosts: [String; 2],
    token: String,
    /// Opens content only, because an `<audio>` element has to carry it in a URL.
    content_token: String,
    login_codes: Mutex<VecDeque<PendingLogin>>,
}

struct PendingLogin {
    code: String,
    expiry: Instant,
    /// Travels beside the code, since a URL would put it into the browser's history.
    link: Option<String>,
}

impl Guard {
    pub(super) fn new(port: u16) -> Self {
        Self {
            hosts: ["127.0.0.1", "localhost"].map(|host| format!("{host}:{port}")),
            token: generate_secret(),
            content_token: generate_secret(),
            login_codes: Mutex::default(),
        }
    }

    pub(super) fn token(&self) -> &str {
        &self.token
    }

    /// Returns a code that [`Self::redeem_login_code`] accepts once.
    pub(super) fn create_login_code(&self, link: Option<String>, now: Instant) -> String {
        let code = generate_secret();
        let mut codes = self.lock_login_codes();
        codes.push_front(PendingLogin {
            code: code.clone(),
            expiry: now + LOGIN_CODE_LIFETIME,
            link,
        });
        codes.truncate(MAX_LOGIN_CODE_COUNT);
        code
    }

    pub(super) fn redeem_login_code(&self, code: &str, now: Instant) -> Option<Login> {
        let mut codes = self.lock_login_codes();
        codes.retain(|login| now < login.expiry);
        let index = codes.iter().position(|login| is_secret_equal(code, &login.code))?;
        let link = codes.remove(index)?.link;
        Some(Login { token: self.token.clone(), content_token: self.content_token.clone(), link })
    }

    fn lock_login_codes(&self) -> MutexGuard<'_, VecDeque<PendingLogin>> {
        self.login_codes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn check_request(&self, request: &Request) -> Result<(), ApiError> {
        let get_header =
            |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
        let host = get_header(header::HOST).unwrap_or_default();
        if !self.hosts.iter().any(|expected| host.eq_ignore_ascii_case(expected)) {
            let message = format!("the Host header must be {}", self.hosts.join(" or "));
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
        if get_header(header::ORIGIN).is_some_and(|origin| origin != format!("http://{host}")) {
            let message = format!("the Origin header must be absent or http://{host}");
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }

        let Some(resource) = request.uri().path().strip_prefix("/api/") else { return Ok(()) };
        let has_token = get_header(header::AUTHORIZATION)
            .and_then(|value| value.strip_prefix("Bearer "))
            .is_some_and(|token| is_secret_equal(token, &self.token));
        let has_content_token = (request.uri().query().unwrap_or_default().split('&'))
            .filter_map(|parameter| parameter.strip_prefix("token="))
            .any(|token| is_secret_equal(token, &self.content_token));
        if has_token || (has_content_token && resource.starts_with("content/")) {
            return Ok(());
        }
        Err(ApiError::new(StatusCode::UNAUTHORIZED, "the token is missing or wrong"))
    }
}

/// The middleware in front of every route.
pub(super) async fn guard_request(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    guard.check_request(&request)?;
    let mut response = next.run(request).await;
    for (name, value) in [
        // A browser's disk cache would be a record of searches and recordings.
        ("cache-control", "no-store"),
        ("x-content-type-options", "nosniff"),
        ("content-security-policy", "sandbox; default-src 'none'"),
        ("cross-origin-resource-policy", "same-origin"),
    ] {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    Ok(response)
}

fn generate_secret() -> String {
    hex::encode(rand::random::<[u8; 32]>())
}

fn is_secret_equal(actual: &str, expected: &str) -> bool {
    actual.as_bytes().ct_eq(expected.as_bytes()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn login_code_works_once_until_it_expires() {
        let (guard, now) = (Guard::new(1), Instant::now());
        let [first, second] = [(); 2].map(|()| guard.create_login_code(None, now));
        assert!(guard.redeem_login_code("", now).is_none());
        assert_eq!(guard.redeem_login_code(&first, now).unwrap().token, guard.token());
        assert!(guard.redeem_login_code(&first, now).is_none());
        assert!(guard.redeem_login_code(&second, now + LOGIN_CODE_LIFETIME).is_none());
    }
}
