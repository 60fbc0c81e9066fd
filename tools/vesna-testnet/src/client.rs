//! An asynchronous client of a node's local API. Each request has a connection of its own.

use bytes::{Bytes, BytesMut};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST};
use hyper::{Method, Request};
use hyper_util::rt::TokioIo;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use vesna::api::Endpoint;

use crate::api::ErrorBody;

/// A request did not succeed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ApiError {
    /// The node is stopping or gone. The request may succeed after its restart.
    #[error("the node does not answer: {0}")]
    Unreachable(String),
    /// The node answered with an error.
    #[error("{0}")]
    Refused(String),
    #[error("the node's response is malformed: {0}")]
    Malformed(#[from] serde_json::Error),
}

fn to_unreachable(error: impl ToString) -> ApiError {
    ApiError::Unreachable(error.to_string())
}

/// A client of one process of a node.
pub(crate) struct Client {
    endpoint: Endpoint,
}

impl Client {
    pub(crate) fn new(endpoint: Endpoint) -> Self {
        Self { endpoint }
    }

    pub(crate) async fn get(&self, path: &str) -> Result<Response, ApiError> {
        self.send(Method::GET, path, Vec::new()).await
    }

    pub(crate) async fn post(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<Response, ApiError> {
        self.send(Method::POST, path, serde_json::to_vec(body)?).await
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ApiError> {
        self.get(path).await?.read_json().await
    }

    pub(crate) async fn send(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<Response, ApiError> {
        let request = (Request::builder().method(method).uri(path))
            .header(HOST, self.endpoint.address.to_string())
            .header(AUTHORIZATION, format!("Bearer {}", self.endpoint.token))
            .header(CONTENT_TYPE, "application/json")
            .body(Full::new(Bytes::from(body)))
            .map_err(to_unreachable)?;
        let stream = TcpStream::connect(self.endpoint.address).await.map_err(to_unreachable)?;
        let handshake = hyper::client::conn::http1::handshake(TokioIo::new(stream));
        let (mut sender, connection) = handshake.await.map_err(to_unreachable)?;
        tokio::spawn(connection);
        let (head, body) = sender.send_request(request).await.map_err(to_unreachable)?.into_parts();
        let response = Response { body, buffer: BytesMut::new() };
        if head.status.is_success() {
            return Ok(response);
        }
        match response.read_json().await? {
            ErrorBody { code, message } if code == "stopped" => Err(ApiError::Unreachable(message)),
            ErrorBody { message, .. } => Err(ApiError::Refused(message)),
        }
    }
}

/// The body of a successful response.
pub(crate) struct Response {
    body: Incoming,
    buffer: BytesMut,
}

impl Response {
    /// Reads the whole body as one object.
    pub(crate) async fn read_json<T: DeserializeOwned>(self) -> Result<T, ApiError> {
        Ok(serde_json::from_slice(&self.body.collect().await.map_err(to_unreachable)?.to_bytes())?)
    }

    /// Discards the next part of the body, and returns its length, or `None` at the end.
    pub(crate) async fn skip_part(&mut self) -> Result<Option<usize>, ApiError> {
        let frame = self.body.frame().await.transpose().map_err(to_unreachable)?;
        Ok(frame.map(|frame| frame.data_ref().map_or(0, Bytes::len)))
    }

    /// Reads the next object of a stream, or `None` at its end.
    pub(crate) async fn read_line<T: DeserializeOwned>(&mut self) -> Result<Option<T>, ApiError> {
        loop {
            if let Some(index) = self.buffer.iter().position(|&byte| byte == b'\n') {
                return Ok(Some(serde_json::from_slice(&self.buffer.split_to(index + 1))?));
            }
            let Some(frame) = self.body.frame().await else { return Ok(None) };
            self.buffer.extend(frame.map_err(to_unreachable)?.into_data());
        }
    }
}
