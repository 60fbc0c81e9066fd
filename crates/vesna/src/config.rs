//! The configuration file, `config.toml` in the data directory.
//!
//! The file belongs to the user: [`save_changes`] replaces the changed values only, and keeps
//! comments, order and every other value.

mod error;

use std::fs;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use toml_edit::{DocumentMut, Item};
use vesna_node::Config;

use self::error::ConfigError;
pub(crate) use self::error::convert_error;
use crate::paths::expand_home;

pub(crate) const FILE_NAME: &str = "config.toml";
pub(crate) const DEFAULT_DOWNLOAD_DIRECTORY: &str = vesna_store::DOWNLOAD_DIRECTORY;
/// An empty file that exists while the settings name a proxy.
pub(crate) const PROXY_MARKER_NAME: &str = "proxy.required";
const FORMAT_VERSION: u32 = 2;
const TEMPLATE: &str = include_str!("config.toml");

/// The values in the file. TOML has no null, so a limit of 0 is no limit.
#[derive(Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ConfigFile {
    version: u32,
    listen: SocketAddr,
    advertised_addresses: Vec<String>,
    download_directory: PathBuf,
    upload_limit_kbit: u64,
    download_limit_kbit: u64,
    #[serde(with = "vesna_node::gigabytes")]
    monthly_quota_gb: u64,
    relay: bool,
    share_downloads: bool,
    #[serde(with = "vesna_node::gigabytes")]
    mirror_quota_gb: u64,
    port_mapping: bool,
    lan_discovery: bool,
    proxy: String,
    language: String,
    /// Not in [`Config`], since the API is bound before the node starts.
    api_port: u16,
}

impl Default for ConfigFile {
    fn default() -> Self {
        Self::from(&Config::new(DEFAULT_DOWNLOAD_DIRECTORY))
    }
}

impl From<&Config> for ConfigFile {
    fn from(config: &Config) -> Self {
        Self {
            version: FORMAT_VERSION,
            listen: config.listen,
            advertised_addresses: config.advertised_addresses.clone(),
            download_directory: config.download_directory.clone(),
            upload_limit_kbit: config.upload_limit_kbit.unwrap_or(0),
            download_limit_kbit: config.download_limit_kbit.unwrap_or(0),
            monthly_quota_gb: config.monthly_quota_bytes,
            relay: config.relay,
            share_downloads: config.share_downloads,
            mirror_quota_gb: config.mirror_quota_bytes,
            port_mapping: config.port_mapping,
            lan_discovery: config.lan_discovery,
            proxy: config.proxy.clone(),
            language: config.language.clone(),
            api_port: 0,
        }
    }
}

/// Returns the path of the configuration file.
pub(crate) fn get_path(data_directory: &Path) -> PathBuf {
    data_directory.join(FILE_NAME)
}

/// Reads the configuration. An absent file or value means the default.
pub(crate) fn load(data_directory: &Path) -> Result<Config> {
    let text = read_text(data_directory)?.unwrap_or_default();
    load_text(data_directory, &text).with_context(|| get_path(data_directory).display().to_string())
}

/// Returns the configuration that a file with `text` would give in `data_directory`.
pub(crate) fn load_text(data_directory: &Path, text: &str) -> Result<Config> {
    let file = parse(text)?;
    Ok(Config {
        listen: file.listen,
        advertised_addresses: file.advertised_addresses,
        download_directory: data_directory.join(expand_home(&file.download_directory)),
        upload_limit_kbit: convert_limit(file.upload_limit_kbit),
        download_limit_kbit: convert_limit(file.download_limit_kbit),
        monthly_quota_bytes: file.monthly_quota_gb,
        relay: file.relay,
        share_downloads: file.share_downloads,
        mirror_quota_bytes: file.mirror_quota_gb,
        port_mapping: file.port_mapping,
        lan_discovery: file.lan_discovery,
        proxy: file.proxy,
        language: file.language,
    })
}

/// Reads `api_port`, in which 0 means any free port.
pub(crate) fn load_api_port(data_directory: &Path) -> Result<u16> {
    parse_api_port(&read_text(data_directory)?.unwrap_or_default())
}

pub(crate) fn parse_api_port(text: &str) -> Result<u16> {
    Ok(parse(text)?.api_port)
}

/// Returns `text` with `api_port` as its value of that setting.
pub(crate) fn replace_api_port(text: &str, api_port: u16) -> Result<String> {
    let mut document: DocumentMut = text.parse()?;
    if parse_api_port(text)? != api_port {
        replace_value(&mut document["api_port"], toml_edit::value(i64::from(api_port)));
    }
    Ok(document.to_string())
}

pub(crate) fn save_api_port(data_directory: &Path, api_port: u16) -> Result<()> {
    let text = replace_api_port(&read_complete_text(data_directory)?, api_port)?;
    write_text(data_directory, &text)
        .with_context(|| format!("cannot write {}", get_path(data_directory).display()))
}

/// Like [`load`], for a node that is to start. The defaults in place of a lost file would delete a
/// mirror, bypass a proxy or a quota, and listen on a port that names the program.
pub(crate) fn load_existing(data_directory: &Path) -> Result<Config> {
    let path = get_path(data_directory);
    let text = read_complete_text(data_directory)?;
    // Until the file is rewritten, which a full disk prevents, every read migrates it again.
    if let Some(text) = fs::read_to_string(&path).ok().and_then(|text| migrate_text(&text)) {
        write_text(data_directory, &text).ok();
    }
    let config = load_text(data_directory, &text)?;
    update_proxy_marker(data_directory, &config);
    Ok(config)
}

/// Returns the text of a node's file, unless it is invalid or has lost a setting whose default is
/// unsafe for that node.
pub(crate) fn read_complete_text(data_directory: &Path) -> Result<String> {
    let path = get_path(data_directory);
    let text = read_text(data_directory)?
        .ok_or_else(|| ConfigError::MissingConfigFile { path: path.clone() })?;
    parse(&text).with_context(|| path.display().to_string())?;
    let document: DocumentMut = text.parse()?;
    ensure!(
        document.contains_key("mirror_quota_gb") || !vesna_store::has_mirror(data_directory),
        ConfigError::MissingConfigMirrorQuota { path }
    );
    check_proxy_line(data_directory, &text)?;
    Ok(text)
}

/// Fails if the node had a proxy, and `text` of its file has no such line.
pub(crate) fn check_proxy_line(data_directory: &Path, text: &str) -> Result<()> {
    ensure!(
        text.parse::<DocumentMut>()?.contains_key("proxy")
            || !data_directory.join(PROXY_MARKER_NAME).exists(),
        ConfigError::MissingConfigProxy { path: get_path(data_directory) }
    );
    Ok(())
}

/// A failure, as on a full disk, costs only the check of a later start.
fn update_proxy_marker(data_directory: &Path, config: &Config) {
    let path = data_directory.join(PROXY_MARKER_NAME);
    let _ = match config.proxy.is_empty() {
        true => fs::remove_file(path),
        false if path.exists() => Ok(()),
        false => vesna_store::replace_file(&path, &[]),
    };
}

/// Converts a limit in which 0 means none.
pub(crate) fn convert_limit(limit_kbit: u64) -> Option<u64> {
    NonZeroU64::new(limit_kbit).map(NonZeroU64::get)
}

/// Stores the values in which `new` differs from `old`. An absent file is created in full.
pub(crate) fn save_changes(data_directory: &Path, old: &Config, new: &Config) -> Result<()> {
    save_changed_text(data_directory, read_text(data_directory)?.as_deref(), old, new, &[])
}

/// Like [`save_changes`], but starts from `text`, and also stores the settings `forced_names`. The
/// user may have edited those in the file since `old` was loaded.
pub(crate) fn save_changed_text(
    data_directory: &Path,
    text: Option<&str>,
    old: &Config,
    new: &Config,
    forced_names: &[String],
) -> Result<()> {
    save_text(data_directory, &build_changed_text(data_directory, text, old, new, forced_names)?)
}

/// Returns what [`save_changed_text`] stores.
pub(crate) fn build_changed_text(
    data_directory: &Path,
    text: Option<&str>,
    old: &Config,
    new: &Config,
    forced_names: &[String],
) -> Result<String> {
    let path = get_path(data_directory);
    let base = text.unwrap_or(TEMPLATE);
    parse(base).with_context(|| path.display().to_string())?;
    let mut document: DocumentMut = base.parse()?;
    let serialize = |config: &Config| {
        let mut file = ConfigFile::from(config);
        // A relative path lets the data directory be moved.
        if let Ok(relative_path) = config.download_directory.strip_prefix(data_directory) {
            file.download_directory = relative_path.to_owned();
        }
        toml_edit::ser::to_document(&file)
    };
    let (old_values, new_values) = (serialize(old)?, serialize(new)?);
    for (key, item) in new_values.iter() {
        let is_forced = forced_names.iter().any(|name| name == key);
        if text.is_none() || is_forced || old_values[key].to_string() != item.to_string() {
            replace_value(&mut document[key], item.clone());
        }
    }
    let text = document.to_string();
    parse(&text)?;
    Ok(text)
}

/// Makes `text` the content of the file.
pub(crate) fn save_text(data_directory: &Path, text: &str) -> Result<()> {
    write_text(data_directory, text)
        .with_context(|| format!("cannot write {}", get_path(data_directory).display()))?;
    // A file that has lost its `proxy` line keeps the marker that shows the loss.
    if text.parse::<DocumentMut>()?.contains_key("proxy") {
        update_proxy_marker(data_directory, &load_text(data_directory, text)?);
    }
    Ok(())
}

/// Fails if the temporary copy through which the file is replaced cannot be created.
pub(crate) fn check_writable(data_directory: &Path) -> Result<()> {
    let path = data_directory.join(format!("{FILE_NAME}{}", vesna_store::REPLACEMENT_SUFFIX));
    (fs::write(&path, []).and_then(|()| fs::remove_file(&path)))
        .with_context(|| format!("cannot write {}", get_path(data_directory).display()))
}

/// Replaces `target`, and keeps the comment at the end of its line.
fn replace_value(target: &mut Item, mut item: Item) {
    if let (Some(old), Some(new)) = (target.as_value(), item.as_value_mut()) {
        new.decor_mut().clone_from(old.decor());
    }
    *target = item;
}

fn parse(text: &str) -> Result<ConfigFile> {
    let file: ConfigFile =
        toml_edit::de::from_str(text).map_err(|error| ConfigError::from_toml(&error, text))?;
    let (version, directory) = (file.version, file.download_directory.display().to_string());
    ensure!(version == FORMAT_VERSION, ConfigError::UnknownConfigVersion { version });
    ensure!(!directory.trim().is_empty(), ConfigError::ConfigDirectoryEmpty);
    ensure!(
        !directory.contains(char::is_control),
        ConfigError::ConfigDirectoryHasEscape { directory }
    );
    ensure!(
        !directory.starts_with(['$', '%']),
        ConfigError::ConfigDirectoryHasVariable { directory }
    );
    Ok(file)
}

/// Returns the migrated text of the file, unless it is absent or has no setting.
pub(crate) fn read_text(data_directory: &Path) -> Result<Option<String>> {
    let path = get_path(data_directory);
    let describe_failure = || format!("cannot read {}", path.display());
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) if error.kind() == ErrorKind::InvalidData => {
            Err(ConfigError::InvalidConfigEncoding).with_context(describe_failure)
        }
        Err(error) => Err(error).with_context(describe_failure),
        Ok(text) if text.parse().is_ok_and(|document: DocumentMut| document.is_empty()) => Ok(None),
        Ok(text) => Ok(migrate_text(&text).or(Some(text))),
    }
}

/// Converts `text` if it is of version 1, in which `share_downloads = true` was the default and so
/// shows no consent.
fn migrate_text(text: &str) -> Option<String> {
    let mut document: DocumentMut = text.parse().ok()?;
    (document.get("version")?.as_integer()? == 1).then(|| {
        replace_value(&mut document["version"], toml_edit::value(2));
        replace_value(&mut document["share_downloads"], toml_edit::value(false));
        document.to_string()
    })
}

fn write_text(data_directory: &Path, text: &str) -> io::Result<()> {
    vesna_store::replace_file_with_reserve(
        data_directory,
        &get_path(data_directory),
        text.as_bytes(),
    )
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    fn create_directory(text: &str) -> TempDir {
        let directory = TempDir::new().unwrap();
        fs::write(get_path(directory.path()), text).unwrap();
        directory
    }

    #[test]
    fn template_has_the_default_values() {
        let directory = create_directory(TEMPLATE);
        let config = load(directory.path()).unwrap();
        let expected = Config::new(directory.path().join("downloads"));
        assert_eq!(config, Config { listen: config.listen, ..expected });
    }

    #[test]
    fn saving_keeps_comments_and_other_values() {
        let text = "# mine\nupload_limit_kbit = 5 # evenings\ndownload_directory = '~/radio'\n";
        let directory = create_directory(text);
        let old = load(directory.path()).unwrap();
        let new = Config { upload_limit_kbit: Some(900), port_mapping: true, ..old.clone() };
        save_changes(directory.path(), &old, &new).unwrap();

        let saved = fs::read_to_string(get_path(directory.path())).unwrap();
        assert_eq!(saved, text.replace('5', "900") + "port_mapping = true\n");
        assert_eq!(load(directory.path()).unwrap(), new);
    }

    #[test]
    fn new_file_is_the_template_with_the_port() {
        let directory = TempDir::new().unwrap();
        let old = load(directory.path()).unwrap();
        let new = Config { listen: "[::]:20000".parse().unwrap(), ..old.clone() };
        save_changes(directory.path(), &old, &new).unwrap();
        let saved = fs::read_to_string(get_path(directory.path())).unwrap();
        assert_eq!(saved, TEMPLATE.replace("[::]:0", "[::]:20000"));
    }

    #[test]
    fn upgrade_turns_share_downloads_off_once() {
        let directory = create_directory("version = 1\nshare_downloads = true # mine\n");
        let path = get_path(directory.path());
        assert!(!load_existing(directory.path()).unwrap().share_downloads);
        let migrated = fs::read_to_string(&path).unwrap();
        assert_eq!(migrated, "version = 2\nshare_downloads = false # mine\n");

        fs::write(&path, migrated.replace("false", "true")).unwrap();
        assert!(load_existing(directory.path()).unwrap().share_downloads);
    }

    #[test]
    fn reads_a_file_saved_on_windows() {
        let directory = create_directory("\u{feff}upload_limit_kbit = 800\r\n");
        assert_eq!(load(directory.path()).unwrap().upload_limit_kbit, Some(800));
    }

    #[test]
    fn each_error_has_a_reason_that_the_page_translates() {
        for (content, expected) in [
            (&b""[..], "missing_config_file"),
            (b"# \xff", "invalid_config_encoding"),
            (b"relay = true", "missing_config_proxy"),
            (b"relay", "invalid_config_syntax"),
            (br#"download_directory = "D:\music""#, "invalid_config_escape"),
            (b"relays = true", "unknown_config_key"),
            (b"listen = 7", "invalid_config_value"),
            (b"version = 3", "unknown_config_version"),
            (b"download_directory = ''", "config_directory_empty"),
            (br#"download_directory = "D:\radio""#, "config_directory_has_escape"),
            (b"download_directory = '$HOME'", "config_directory_has_variable"),
        ] {
            let directory = TempDir::new().unwrap();
            fs::write(get_path(directory.path()), content).unwrap();
            fs::write(directory.path().join(PROXY_MARKER_NAME), "").unwrap();
            let error = convert_error(load_existing(directory.path()).unwrap_err());
            assert_eq!(error.reason, expected);
            assert!(error.message.contains(FILE_NAME), "{}", error.message);
            let messages = include_str!("../web/locales/ru/startup.js");
            assert!(messages.contains(&format!("\"error.{expected}\"")), "{expected}");
        }
    }

    #[test]
    fn errors_name_the_line() {
        for (text, expected) in [
            ("\nupload_limit = 5", "line 2 (upload_limit = 5): unknown field `upload_limit`"),
            ("upload_limit_kbit = -1", "line 1 (upload_limit_kbit = -1): invalid value"),
            ("mirror_quota_gb = -0.5", "line 1 (mirror_quota_gb = -0.5): expected a number"),
            ("version = 3", "version is 3"),
        ] {
            let error = load(create_directory(text).path()).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}
