//! Decides who may use the API.
//!
//! The tokens keep out other users of the machine. The `Host` check defeats DNS rebinding, and the
//! `Origin` and `Sec-Fetch-Site` checks other sites. There are no cookies, which browsers send to
//! every port of a host.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use axum::body::{Body, BodyDataStream};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use ring::hmac;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::sync::watch;

use super::connections::Authentication;
use super::error::ApiError;
use crate::setup::StartupError;

/// Long enough to copy a URL by hand, short enough to be useless in a browser's history.
const LOGIN_CODE_LIFETIME: Duration = Duration::from_secs(600);

/// The most unused login codes. A further one replaces the oldest.
const MAX_LOGIN_CODE_COUNT: usize = 64;

/// The host names that no other site can have.
const LOOPBACK_HOSTS: [&str; 3] = ["127.0.0.1", "localhost", "[::1]"];

/// What the screen that asks for the passphrase needs.
const LOCKED_PAGE_ROUTES: [(&str, &str); 4] =
    [("GET", "startup"), ("POST", "startup"), ("POST", "wipe"), ("POST", "login-codes")];

/// What `vesna stop` and `vesna wipe --downloads` need besides, since neither may ask for a passphrase.
const LOCKED_OWNER_ROUTES: [(&str, &str); 2] = [("POST", "shutdown"), ("GET", "wipe")];

/// The headers of every response that does not set them itself, refusals included.
const DEFAULT_HEADERS: [(&str, &str); 4] = [
    // A browser's disk cache would be a record of searches and recordings.
    ("cache-control", "no-store"),
    ("x-content-type-options", "nosniff"),
    ("content-security-policy", "sandbox; default-src 'none'"),
    // Otherwise any site could detect a running node by a request that succeeds.
    ("cross-origin-resource-policy", "same-origin"),
];

#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "docs/internals/api.md describes the fields")]
pub struct Login {
    pub token: String,
    pub content_token: String,
    pub proof_key: String,
    pub link: Option<String>,
}

/// The secrets of one run of a node.
pub(super) struct Guard {
    /// The token in the endpoint file. No browser gets it.
    token: String,
    /// The key of [`super::proof`]. Clients hold it, and never send it.
    proof_key: String,
    page_access: Mutex<PageAccess>,
    /// Changes at each lock with a passphrase, which ends the owner's responses too.
    owner_revocation: watch::Sender<()>,
}

/// Everything that browsers hold. Replacing it revokes all of that.
struct PageAccess {
    token: String,
    /// Opens content only, because an `<audio>` element has to carry it in a URL.
    content_token: String,
    /// Signs the tokens that open one resource each, for players outside the browser.
    resource_key: hmac::Key,
    login_codes: VecDeque<PendingLogin>,
    /// Whether `token` opens only [`LOCKED_PAGE_ROUTES`], and the owner's token only those and
    /// [`LOCKED_OWNER_ROUTES`].
    is_locked: bool,
    /// Whether no page has been opened since the lock, nor the passphrase given.
    are_devices_locked: bool,
    /// The number of locks since the process has started.
    lock_count: u64,
    /// Its receivers end the responses that are still being sent when it is dropped.
    revocation: watch::Sender<()>,
}

struct PendingLogin {
    code: String,
    expiry: Instant,
    /// Travels beside the code, since a URL would put it into the browser's history.
    link: Option<String>,
}

/// Who has sent a request.
enum Caller {
    Anonymous,
    /// The receiver changes when the node is locked with a passphrase.
    Owner(watch::Receiver<()>),
    /// The receiver closes when the page's access is revoked.
    Page(watch::Receiver<()>),
}

impl PageAccess {
    fn generate(is_locked: bool) -> Self {
        Self {
            is_locked,
            lock_count: 0,
            are_devices_locked: false,
            token: generate_secret(),
            content_token: generate_secret(),
            resource_key: hmac::Key::new(hmac::HMAC_SHA256, generate_secret().as_bytes()),
            login_codes: VecDeque::new(),
            revocation: watch::Sender::new(()),
        }
    }

    fn compute_resource_token(&self, resource: &str) -> String {
        hex::encode(hmac::sign(&self.resource_key, resource.as_bytes()))
    }
}

impl Guard {
    pub(super) fn new() -> Self {
        Self {
            token: generate_secret(),
            proof_key: generate_secret(),
            page_access: Mutex::new(PageAccess::generate(false)),
            owner_revocation: watch::Sender::new(()),
        }
    }

    pub(super) fn token(&self) -> &str {
        &self.token
    }

    pub(super) fn proof_key(&self) -> &str {
        &self.proof_key
    }

    /// Returns a code that [`Self::redeem_login_code`] accepts once.
    pub(super) fn create_login_code(&self, link: Option<String>, now: Instant) -> String {
        let code = generate_secret();
        let codes = &mut self.lock_page_access().login_codes;
        let expiry = now + LOGIN_CODE_LIFETIME;
        codes.push_front(PendingLogin { code: code.clone(), expiry, link });
        codes.truncate(MAX_LOGIN_CODE_COUNT);
        code
    }

    /// Returns a token that opens only `resource`, a path below `/api/`, until the next lock.
    pub(super) fn create_resource_token(&self, resource: &str) -> String {
        self.lock_page_access().compute_resource_token(resource)
    }

    pub(super) fn redeem_login_code(&self, code: &str, now: Instant) -> Option<Login> {
        let PageAccess { token, content_token, login_codes, is_locked, are_devices_locked, .. } =
            &mut *self.lock_page_access();
        login_codes.retain(|login| now < login.expiry);
        let index = login_codes.iter().position(|login| is_secret_equal(code, &login.code))?;
        let link = login_codes.remove(index)?.link;
        *are_devices_locked &= *is_locked;
        Some(Login {
            token: token.clone(),
            content_token: content_token.clone(),
            proof_key: self.proof_key.clone(),
            link,
        })
    }

    /// Invalidates the tokens of every tab and every unused login code. With `is_locked`, later tabs
    /// and the owner wait for [`Self::unlock_pages`].
    pub(super) fn revoke_page_access(&self, is_locked: bool) {
        let mut access = self.lock_page_access();
        let lock_count = access.lock_count + 1;
        *access =
            PageAccess { are_devices_locked: true, lock_count, ..PageAccess::generate(is_locked) };
        drop(access);
        if is_locked {
            self.owner_revocation.send_replace(());
        }
    }

    pub(super) fn is_page_locked(&self) -> bool {
        self.lock_page_access().is_locked
    }

    pub(super) fn are_devices_locked(&self) -> bool {
        self.lock_page_access().are_devices_locked
    }

    pub(super) fn get_lock_count(&self) -> u64 {
        self.lock_page_access().lock_count
    }

    pub(super) fn unlock_pages(&self) {
        let mut access = self.lock_page_access();
        (access.is_locked, access.are_devices_locked) = (false, false);
    }

    fn lock_page_access(&self) -> MutexGuard<'_, PageAccess> {
        self.page_access.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn identify_caller(&self, request: &Request) -> Result<Caller, ApiError> {
        let get_header =
            |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
        let host = get_header(header::HOST.as_str()).unwrap_or_default();
        if !is_loopback_host(host) {
            let message = format!("the Host header must name {}", LOOPBACK_HOSTS.join(" or "));
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
        let origin = get_header(header::ORIGIN.as_str());
        if origin.is_some_and(|origin| origin != format!("http://{host}")) {
            let message = format!("the Origin header must be absent or http://{host}");
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
        // `vesna web` opens the page from a local file, which is another site.
        let is_page_load =
            request.uri().path() == "/" && get_header("sec-fetch-dest") == Some("document");
        if !matches!(get_header("sec-fetch-site"), None | Some("same-origin" | "none"))
            && !is_page_load
        {
            let message = "the Sec-Fetch-Site header must be absent, same-origin or none";
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }

        let Some(resource) = request.uri().path().strip_prefix("/api/") else {
            return Ok(Caller::Anonymous);
        };
        let token = get_bearer_token(request);
        let page = self.lock_page_access();
        let route = (request.method().as_str(), resource);
        let is_route_locked = page.is_locked && !LOCKED_PAGE_ROUTES.contains(&route);
        if is_secret_equal(token, &self.token) {
            // Whoever sits at the locked page can also open a terminal, and read the endpoint file.
            if is_route_locked && !LOCKED_OWNER_ROUTES.contains(&route) {
                return Err(StartupError::PageLocked.into());
            }
            return Ok(Caller::Owner(self.owner_revocation.subscribe()));
        }
        let has_content_token = iter_query_tokens(request).any(|token| {
            is_secret_equal(token, &page.content_token)
                || is_secret_equal(token, &page.compute_resource_token(resource))
        });
        if is_secret_equal(token, &page.token)
            || (has_content_token && resource.starts_with("content/"))
        {
            if is_route_locked {
                return Err(StartupError::PageLocked.into());
            }
            return Ok(Caller::Page(page.revocation.subscribe()));
        }
        Err(ApiError::new(StatusCode::UNAUTHORIZED, "the token is missing or wrong"))
    }
}

/// The middleware in front of every route.
pub(super) async fn guard_request(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Response {
    let caller = guard.identify_caller(&request);
    if let Ok(Caller::Owner(_) | Caller::Page(_)) = caller
        && let Some(authentication) = request.extensions().get::<Authentication>()
    {
        authentication.confirm();
    }
    add_default_headers(match caller {
        Ok(Caller::Anonymous) => next.run(request).await,
        Ok(Caller::Owner(revocation) | Caller::Page(revocation)) => {
            end_at_revocation(next.run(request).await, revocation)
        }
        Err(error) => error.into_response(),
    })
}

pub(super) fn get_bearer_token(request: &Request) -> &str {
    let value = request.headers().get(header::AUTHORIZATION);
    value.and_then(|value| value.to_str().ok()?.strip_prefix("Bearer ")).unwrap_or_default()
}

pub(super) fn iter_query_tokens(request: &Request) -> impl Iterator<Item = &str> {
    let parameters = request.uri().query().unwrap_or_default().split('&');
    parameters.filter_map(|parameter| parameter.strip_prefix("token="))
}

pub(super) fn add_default_headers(mut response: Response) -> Response {
    for (name, value) in DEFAULT_HEADERS {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}

/// Aborts a streamed body when `revocation` changes or closes, so that no client takes it for a
/// whole one. A body that is complete is left alone.
fn end_at_revocation(response: Response, revocation: watch::Receiver<()>) -> Response {
    let read_part = async |(mut parts, mut revocation): (BodyDataStream, watch::Receiver<()>)| {
        let part = tokio::select! {
            biased;
            _ = revocation.changed() => return Err(axum::Error::new("the access is revoked")),
            part = parts.next() => part.transpose()?,
        };
        Ok(part.map(|part| (part, (parts, revocation))))
    };
    response.map(|body| match axum::body::HttpBody::size_hint(&body).exact() {
        Some(_) => body,
        None => {
            Body::from_stream(stream::try_unfold((body.into_data_stream(), revocation), read_part))
        }
    })
}

/// Returns whether the `Host` header `host` names loopback. An SSH forward may have any port.
fn is_loopback_host(host: &str) -> bool {
    let name = match host.rsplit_once(':') {
        Some((name, port)) if port.parse::<u16>().is_ok() => name,
        _ => host,
    };
    LOOPBACK_HOSTS.iter().any(|expected| name.eq_ignore_ascii_case(expected))
}

pub(super) fn generate_secret() -> String {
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
        let (guard, now) = (Guard::new(), Instant::now());
        let [first, second] = [(); 2].map(|()| guard.create_login_code(None, now));
        assert!(guard.redeem_login_code("", now).is_none());
        assert_ne!(guard.redeem_login_code(&first, now).unwrap().token, guard.token());
        assert!(guard.redeem_login_code(&first, now).is_none());
        assert!(guard.redeem_login_code(&second, now + LOGIN_CODE_LIFETIME).is_none());
    }
}
