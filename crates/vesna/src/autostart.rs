//! Starting a node at login: an XDG autostart entry, or a value of the user's `Run` registry key.

#[cfg(target_os = "linux")]
mod xdg;

use std::env;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Context, Result};

cfg_select! {
    target_os = "linux" => { use self::xdg::Entry; }
    _ => { use auto_launch::AutoLaunch as Entry; }
}

/// Found at the start: once an upgrade has replaced the file, Linux names it `vesna (deleted)`.
static PROGRAM_PATH: LazyLock<Option<PathBuf>> = LazyLock::new(find_program_path);

pub(crate) fn is_enabled(data_directory: &Path) -> Result<bool> {
    Ok(build_entry(data_directory)?.is_enabled()?)
}

pub(crate) fn add_entry(data_directory: &Path) -> Result<()> {
    build_entry(data_directory)?.enable().context("cannot write the login entry")
}

/// Removes the entry, also one that the system's own settings have turned off. `data_directory`
/// must still exist.
pub(crate) fn remove_entry(data_directory: &Path) -> Result<()> {
    if dirs::home_dir().is_none() {
        return Ok(());
    }
    list_stored_entries(data_directory)?.iter().try_for_each(disable_entry)
}

fn disable_entry(entry: &Entry) -> Result<()> {
    // `auto_launch` writes the entry's name to this key too, and never removes it. It may be absent.
    #[cfg(windows)]
    let _ = (windows_registry::CURRENT_USER.options().write())
        .open(r"SOFTWARE\Microsoft\Windows\CurrentVersion\Explorer\StartupApproved\Run")
        .and_then(|key| key.remove_value(entry.get_app_name()));
    entry.disable().context("cannot remove the login entry")
}

/// Points an enabled entry to this program, since an upgrade may have another path. Every start
/// calls it, and no failure here prevents one.
pub(crate) fn refresh_entry(data_directory: &Path) {
    let Ok(entries) = list_stored_entries(data_directory) else { return };
    let update_entry = cfg_select! {
        target_os = "linux" => |source| entries[0].update_command(source).is_ok(),
        _ => |_| entries[0].enable().is_ok(),
    };
    if entries.iter().find(|entry| entry.is_enabled().unwrap_or(false)).is_some_and(update_entry) {
        let _ = entries[1..].iter().try_for_each(disable_entry);
    }
}

/// Each data directory has one entry, however its path is spelled.
fn build_entry(data_directory: &Path) -> Result<Entry> {
    let canonical_path = data_directory.canonicalize();
    build_named_entry(data_directory, canonical_path.as_deref().unwrap_or(data_directory))
}

/// Returns the entry, and then those that release 0.2.0 named after a path as it was typed.
fn list_stored_entries(data_directory: &Path) -> Result<Vec<Entry>> {
    let mut entries = vec![build_entry(data_directory)?];
    let normal_path: PathBuf = data_directory.components().collect();
    for path in [data_directory, &normal_path, &normal_path.join("")] {
        let entry = build_named_entry(data_directory, path)?;
        if entry.get_app_name() != entries[0].get_app_name() {
            entries.push(entry);
        }
    }
    Ok(entries)
}

/// Returns the entry that starts `data_directory`, and is named after `name_path`.
fn build_named_entry(data_directory: &Path, name_path: &Path) -> Result<Entry> {
    let directory = data_directory.to_string_lossy();
    let program_path = PROGRAM_PATH.as_ref().context("cannot find this program's path")?;
    let (name, program_path) = (build_name(name_path), program_path.to_string_lossy());
    let arguments = ["--data-dir", &directory, "start", "--at-login"];
    cfg_select! {
        target_os = "linux" => Ok(Entry::new(&name, &program_path, &arguments)),
        _ => Ok(auto_launch::AutoLaunchBuilder::new()
            .set_app_name(&name)
            .set_app_path(&program_path)
            .set_args(&arguments)
            .set_windows_enable_mode(auto_launch::WindowsEnableMode::CurrentUser)
            .build()?),
    }
}

/// Returns the name of the login entry and of the service of the data directory at `path`.
pub(crate) fn build_name(path: &Path) -> String {
    format!("vesna-{:.8}", blake3::hash(path.to_string_lossy().as_bytes()).to_hex())
}

/// Returns the path by which this program was invoked. That may be a symbolic link which outlives
/// the directory of one version.
pub(crate) fn find_program_path() -> Option<PathBuf> {
    let (name, executable) = (PathBuf::from(env::args_os().next()?), env::current_exe().ok()?);
    let search_path = env::var_os("PATH").unwrap_or_default();
    let invoked_path = (env::split_paths(&search_path).chain(env::current_dir()))
        .map(|directory| directory.join(&name))
        .find(|path| {
            path.is_absolute() && path.canonicalize().is_ok_and(|target| target == executable)
        });
    invoked_path.or(Some(executable))
}
