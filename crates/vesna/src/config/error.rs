//! Why the configuration file cannot be used. The page translates each reason.

use std::path::PathBuf;

use serde::Serialize;
use vesna_node::{Cause, ErrorKind};

use super::FORMAT_VERSION;

const QUOTING_HINT: &str = r"put a path with backslashes in single quotes, as in 'D:\radio'";

#[derive(Clone, Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(super) enum ConfigError {
    #[error(
        "{path:?} is missing or empty; restore it, or write `version = {FORMAT_VERSION}` in it for the defaults"
    )]
    MissingConfigFile {
        #[serde(skip)]
        path: PathBuf,
    },
    #[error("it is not UTF-8")]
    InvalidConfigEncoding,
    #[error(
        "{path:?} has lost its proxy; restore that line, or write `proxy = \"\"` to connect directly"
    )]
    MissingConfigProxy {
        #[serde(skip)]
        path: PathBuf,
    },
    #[error(
        "{path:?} has lost the mirror's quota; add a line such as `mirror_quota_gb = 100`, or `mirror_quota_gb = 0` to delete the mirror's copies"
    )]
    MissingConfigMirrorQuota {
        #[serde(skip)]
        path: PathBuf,
    },
    #[error("{0}")]
    InvalidConfigSyntax(LineError),
    #[error("{0}; {QUOTING_HINT}")]
    InvalidConfigEscape(LineError),
    #[error("{0}")]
    UnknownConfigKey(LineError),
    #[error("{0}")]
    InvalidConfigValue(LineError),
    #[error("version is {version}, but this program reads version {FORMAT_VERSION}")]
    UnknownConfigVersion { version: u32 },
    #[error("download_directory is empty; name a directory")]
    ConfigDirectoryEmpty,
    #[error("download_directory is {directory:?}, which has control characters; {QUOTING_HINT}")]
    ConfigDirectoryHasEscape { directory: String },
    #[error(
        "download_directory is {directory:?}, but variables are not expanded; write ~ for the home directory"
    )]
    ConfigDirectoryHasVariable { directory: String },
    #[error("cannot read or write the configuration file")]
    InaccessibleConfigFile,
}

#[derive(Clone, Debug, Serialize, thiserror::Error)]
#[error("line {line_number} ({line}): {message}")]
pub(super) struct LineError {
    line_number: usize,
    line: String,
    #[serde(skip)]
    message: String,
}

impl ConfigError {
    /// Classifies the `error` of deserializing `text`.
    pub(super) fn from_toml(error: &toml_edit::de::Error, text: &str) -> Self {
        let offset = error.span().map_or(0, |span| span.start);
        let line_index = text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        let line = text.lines().nth(line_index).unwrap_or_default().trim();
        let build_error = match text.parse::<toml_edit::DocumentMut>() {
            Err(_) if line.contains('\\') => Self::InvalidConfigEscape,
            Err(_) => Self::InvalidConfigSyntax,
            Ok(_) if error.message().starts_with("unknown field") => Self::UnknownConfigKey,
            Ok(_) => Self::InvalidConfigValue,
        };
        let (line, message) = (format!("{line:.60}"), error.message().to_owned());
        build_error(LineError { line_number: line_index + 1, line, message })
    }
}

impl Cause for ConfigError {
    fn kind(&self) -> ErrorKind {
        ErrorKind::Io
    }
}

/// Converts an `error` of loading or saving the file for the API.
pub(crate) fn convert_error(error: anyhow::Error) -> vesna_node::Error {
    let cause = error.downcast_ref().cloned().unwrap_or(ConfigError::InaccessibleConfigFile);
    vesna_node::Error { message: format!("{error:#}"), ..cause.into() }
}
