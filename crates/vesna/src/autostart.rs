//! Starting a node at login: an XDG autostart entry, or a value of the user's `Run` registry key.

use std::env;
use std::path::Path;

use anyhow::{Context, Result};
use auto_launch::{AutoLaunch, AutoLaunchBuilder, LinuxLaunchMode, WindowsEnableMode};

pub(crate) fn is_enabled(data_directory: &Path) -> Result<bool> {
    Ok(build_entry(data_directory)?.is_enabled()?)
}

pub(crate) fn set_enabled(data_directory: &Path, is_enabled: bool) -> Result<()> {
    let entry = build_entry(data_directory)?;
    if is_enabled { entry.enable() } else { entry.disable() }
        .context("cannot change the login entry")
}

/// Each data directory has an entry of its own.
fn build_entry(data_directory: &Path) -> Result<AutoLaunch> {
    let directory = data_directory.to_string_lossy();
    Ok(AutoLaunchBuilder::new()
        .set_app_name(&format!("vesna-{:.8}", blake3::hash(directory.as_bytes()).to_hex()))
        .set_app_path(&env::current_exe()?.to_string_lossy())
        .set_args(&["--data-dir", &directory, "start", "--at-login"])
        .set_linux_launch_mode(LinuxLaunchMode::XdgAutostart)
        .set_windows_enable_mode(WindowsEnableMode::CurrentUser)
        .build()?)
}
