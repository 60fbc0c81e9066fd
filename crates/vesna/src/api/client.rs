//! A blocking client of the API.

use std::io::{self, BufReader, ErrorKind};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::config::Config;
use ureq::http::request::Builder;
use ureq::http::{Method, Request, header};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{ConnectionDetails, Connector, TcpConnector};
use ureq::{Agent, Body, BodyReader};

use super::Endpoint;
use super::proof::{self, Challenge};
use super::types::{ContentToken, ContentTokenRequest, ErrorBody, LoginCode, LoginCodeRequest};

/// How long a `vesna run` that a script started just before gets to publish its endpoint.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// How long a node gets to begin its response. It may still be loading, or asking for a passphrase.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// No node runs in this data directory.
    #[error("no node is running in {}; start one with `vesna run`", .0.display())]
    NotRunning(PathBuf),
    /// The endpoint file is unreadable.
    #[error("cannot find the node in {}", .0.display())]
    Endpoint(PathBuf, #[source] io::Error),
    /// The node rejected the request.
    #[error("{}", .0.message)]
    Rejected(ErrorBody),
    /// The connection ended or timed out.
    #[error("the node has stopped or does not respond")]
    Transport(#[from] ureq::Error),
    /// A lock has ended the response.
    #[error("the node was locked while this command ran; run `vesna unlock`, and repeat it")]
    LockedMeanwhile,
    /// Whatever answers on the node's port has not proved to be the node.
    #[error(
        "the passphrase was not sent, since the node has stopped or another program has its port; \
         after an upgrade, run `vesna stop` and start it again"
    )]
    Unauthenticated,
    /// A body is not the expected JSON.
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    /// A response has other fields than this version's.
    #[error(
        "the node's response is unexpected; after an upgrade, run `vesna stop` and start it again"
    )]
    Incompatible(#[source] serde_json::Error),
}

impl ClientError {
    fn from_response(error: serde_json::Error) -> Self {
        if error.is_data() { Self::Incompatible(error) } else { Self::Json(error) }
    }
}

/// A connection to a running node. Paths are relative to `/api/`.
pub struct Client {
    agent: Agent,
    endpoint: Endpoint,
}

impl Client {
    /// Finds the node that runs, or is just starting, in `data_directory`.
    pub fn connect(data_directory: &Path) -> Result<Self, ClientError> {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        loop {
            match Endpoint::read(data_directory) {
                Ok(endpoint) => return Ok(Self::new(endpoint)),
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    return Err(ClientError::Endpoint(data_directory.into(), error));
                }
                Err(_) if Instant::now() < deadline => thread::sleep(STARTUP_POLL_INTERVAL),
                Err(_) => return Err(ClientError::NotRunning(data_directory.into())),
            }
        }
    }

    /// Creates a client of `endpoint`.
    pub fn new(endpoint: Endpoint) -> Self {
        Self::with_timeout(endpoint, Some(RESPONSE_TIMEOUT))
    }

    /// Returns a client that waits for a response for as long as the node runs.
    pub fn without_timeout(self) -> Self {
        Self::with_timeout(self.endpoint, None)
    }

    fn with_timeout(endpoint: Endpoint, timeout: Option<Duration>) -> Self {
        Self { agent: build_config(timeout).into(), endpoint }
    }

    /// Sends a `GET` request.
    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.call(Method::GET, path, &())
    }

    /// Sends a `POST` request.
    pub fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.call(Method::POST, path, body)
    }

    /// Sends a `POST` request that has a passphrase, on a connection on which the node has first
    /// authenticated itself.
    pub fn post_secret<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        let connector = SingleUseConnector::default();
        let agent =
            Agent::with_parts(self.agent.config().clone(), connector, DefaultResolver::default());
        let Endpoint { address, proof_key, .. } = &self.endpoint;
        let challenge = Challenge::generate();
        let response = (agent.post(format!("http://{address}{}", proof::PATH)))
            .send(serde_json::to_vec(&challenge)?)
            .and_then(|mut response| response.body_mut().read_to_vec());
        let proof = response.ok().and_then(|body| serde_json::from_slice(&body).ok());
        if proof_key.is_empty()
            || !proof.is_some_and(|proof| challenge.is_answered_by(&proof, proof_key))
        {
            return Err(ClientError::Unauthenticated);
        }
        Self { agent, endpoint: self.endpoint.clone() }.post(path, body)
    }

    /// Returns the port on which the node serves the API and the page.
    pub fn get_port(&self) -> u16 {
        self.endpoint.address.port()
    }

    /// Sends a request. A `body` of `()` is no body.
    pub fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        serde_json::from_reader(self.send_request(method, path, body)?)
            .map_err(ClientError::from_response)
    }

    /// Sends a request whose response is a stream.
    pub fn open_stream<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<Lines<T>, ClientError> {
        let lines = io::BufRead::lines(self.send_request(method, path, body)?);
        Ok(Lines { lines, endpoint: self.endpoint.clone(), item: PhantomData })
    }

    /// Requests `path` from the byte `offset` on, and returns the body and its length.
    pub fn open_bytes(
        &self,
        path: &str,
        offset: u64,
    ) -> Result<(impl io::Read + use<>, u64), ClientError> {
        let mut request = self.build_request(Method::GET, path);
        if offset > 0 {
            request = request.header(header::RANGE, format!("bytes={offset}-"));
        }
        let body = self.run_request(request, Vec::new())?;
        // The node states the length of all content, and ureq reports none for an empty body.
        let len = body.content_length().unwrap_or(0);
        Ok((body.into_reader(), len))
    }

    /// Returns a URL whose token opens only the content at `path`, until the page is locked.
    pub fn create_content_url(&self, path: &str) -> Result<String, ClientError> {
        let request = ContentTokenRequest { path: path.to_owned() };
        let ContentToken { token } = self.post("content-tokens", &request)?;
        Ok(format!("http://{}/api/{path}?token={token}", self.endpoint.address))
    }

    /// Returns a URL that logs one browser in to the web page, and shows it `link`.
    pub fn create_page_url(&self, link: Option<String>) -> Result<String, ClientError> {
        self.create_forwarded_url(self.get_port(), link)
    }

    /// Like [`Self::create_page_url`], for a browser whose own `port` is forwarded to the node's.
    pub fn create_forwarded_url(
        &self,
        port: u16,
        link: Option<String>,
    ) -> Result<String, ClientError> {
        let login: LoginCode = self.post("login-codes", &LoginCodeRequest { link })?;
        Ok(format!("http://{}:{port}/#login={}", self.endpoint.address.ip(), login.code))
    }

    fn send_request(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<BufReader<BodyReader<'static>>, ClientError> {
        let body = Some(serde_json::to_vec(body)?).filter(|body| body != b"null");
        let body = self.run_request(self.build_request(method, path), body.unwrap_or_default())?;
        Ok(BufReader::new(body.into_reader()))
    }

    fn build_request(&self, method: Method, path: &str) -> Builder {
        Request::builder()
            .method(method)
            .uri(format!("http://{}/api/{path}", self.endpoint.address))
            .header(header::AUTHORIZATION, format!("Bearer {}", self.endpoint.token))
    }

    fn run_request(&self, request: Builder, body: Vec<u8>) -> Result<Body, ClientError> {
        let response = self.agent.run(request.body(body).map_err(ureq::Error::from)?)?;
        if response.status().is_success() {
            return Ok(response.into_body());
        }
        let reader = BufReader::new(response.into_body().into_reader());
        Err(ClientError::Rejected(serde_json::from_reader(reader)?))
    }
}

fn build_config(timeout: Option<Duration>) -> Config {
    Agent::config_builder()
        // A proxy from the environment would receive the token and the searches.
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_recv_response(timeout)
        .build()
}

/// Opens one connection. An agent would replace a closed one, and perhaps reach another process.
#[derive(Debug, Default)]
struct SingleUseConnector {
    is_used: AtomicBool,
}

impl Connector for SingleUseConnector {
    type Out = <TcpConnector as Connector>::Out;

    fn connect(
        &self,
        details: &ConnectionDetails,
        chained: Option<()>,
    ) -> Result<Option<Self::Out>, ureq::Error> {
        if self.is_used.swap(true, Ordering::Relaxed) {
            return Err(ureq::Error::ConnectionFailed);
        }
        TcpConnector::default().connect(details, chained)
    }
}

/// The objects of a streamed response.
pub struct Lines<T> {
    lines: io::Lines<BufReader<BodyReader<'static>>>,
    endpoint: Endpoint,
    item: PhantomData<T>,
}

impl<T> Lines<T> {
    /// A response that is cut short has no cause. The answer to the next request has one.
    fn explain_failure(&self, error: io::Error) -> ClientError {
        let client = Client::new(self.endpoint.clone());
        match client.get::<serde_json::Value>("startup") {
            Ok(startup) if startup["state"] == "locked" => ClientError::LockedMeanwhile,
            _ => ClientError::Transport(error.into()),
        }
    }
}

impl<T: DeserializeOwned> Iterator for Lines<T> {
    type Item = Result<T, ClientError>;

    fn next(&mut self) -> Option<Self::Item> {
        let line = self.lines.next()?.map_err(|error| self.explain_failure(error));
        Some(line.and_then(|line| serde_json::from_str(&line).map_err(ClientError::from_response)))
    }
}
