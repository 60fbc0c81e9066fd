//! The owner-only file that sends a browser to the page.
//!
//! The address has a login code, and every user of the machine can read a process's arguments.

use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::paths::stage_file;

pub(crate) const FILE_NAME: &str = "login.html";

/// Opens `url` in the default browser.
pub(crate) fn open_browser(data_directory: &Path, url: &str) -> io::Result<()> {
    let path = find_visible_path(data_directory).unwrap_or_else(|| data_directory.join(FILE_NAME));
    let html = format!("<!doctype html><meta http-equiv=\"refresh\" content=\"0; url={url}\">\n");
    stage_file(path.parent().unwrap_or(data_directory), html.as_bytes())?.persist(&path)?;
    open::that_detached(&path)
}

/// Deletes the file if it is outside `data_directory`. Its code is used, or about to expire.
pub(crate) fn delete_visible_file(data_directory: &Path) {
    let _ = find_visible_path(data_directory).map(fs::remove_file);
}

/// Returns a path in the home directory if `data_directory` is hidden there, as the default one is.
/// A Snap package, such as Ubuntu's Firefox, can read only the paths in it that are not hidden.
fn find_visible_path(data_directory: &Path) -> Option<PathBuf> {
    let home = dirs::home_dir().filter(|_| cfg!(target_os = "linux"))?;
    let is_hidden = data_directory.strip_prefix(&home).ok()?.to_string_lossy().starts_with('.');
    is_hidden.then(|| home.join("vesna-login.html"))
}
