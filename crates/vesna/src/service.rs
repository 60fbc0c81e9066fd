//! A systemd user unit that runs a node from boot, without a login.
//!
//! A user unit needs no root, so the wipe can remove it. The user's manager starts at boot once
//! logind has *lingering* on for that user.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, ensure};

use crate::autostart;

/// The Debian package's unit, of which only the command depends on the installation.
const TEMPLATE: &str = include_str!("../../../packaging/vesna.service");
const TEMPLATE_PROGRAM: &str = "/usr/bin/vesna";

/// The unit of one data directory, which need not be installed.
pub(crate) struct Service {
    data_directory: PathBuf,
    unit_name: String,
    unit_directory: PathBuf,
}

impl Service {
    /// Returns `None` on a system other than Linux, and for a user without a home directory.
    pub(crate) fn find(data_directory: &Path) -> Option<Self> {
        // A manager that starts at boot does not have the shell's `XDG_CONFIG_HOME`.
        let home = dirs::home_dir().filter(|_| cfg!(target_os = "linux"))?;
        let unit_directory = home.join(".config/systemd/user");
        let unit_name = find_unit_name(&unit_directory, data_directory).unwrap_or_else(|| {
            let canonical_path = data_directory.canonicalize();
            autostart::build_name(canonical_path.as_deref().unwrap_or(data_directory)) + ".service"
        });
        Some(Self { data_directory: data_directory.to_owned(), unit_name, unit_directory })
    }

    pub(crate) fn get_unit_name(&self) -> &str {
        &self.unit_name
    }

    pub(crate) fn is_installed(&self) -> bool {
        self.get_unit_path().exists()
    }

    /// Makes the unit start at boot. A failure leaves no new unit behind.
    pub(crate) fn install(&self) -> Result<()> {
        let program_path =
            autostart::find_program_path().context("cannot find this program's path")?;
        let text = build_unit_text(&program_path, &self.data_directory)?;
        run_systemctl(&["show", "--property=Version"]).context(
            "this user has no systemd manager; log in as this user, not by su or sudo, or have \
             another service manager start `vesna run --wait-for-unlock`",
        )?;
        enable_lingering()?;
        let (path, was_installed) = (self.get_unit_path(), self.is_installed());
        fs::create_dir_all(&self.unit_directory)
            .and_then(|()| vesna_store::replace_file(&path, text.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))?;
        let result = run_systemctl(&["enable", &self.unit_name]);
        if result.is_err() && !was_installed {
            let _ = self.remove();
        }
        result
    }

    /// Starts the unit, and returns once its process exists.
    pub(crate) fn start(&self) -> Result<()> {
        run_systemctl(&["restart", &self.unit_name])
    }

    pub(crate) fn stop(&self) -> Result<()> {
        run_systemctl(&["stop", &self.unit_name])
    }

    /// Deletes the unit, also if no manager answers. It ends no process, since the caller may be
    /// the service's own. Lingering stays on, since the user's other units may depend on it.
    pub(crate) fn remove(&self) -> Result<()> {
        let link_path = self.unit_directory.join("default.target.wants").join(&self.unit_name);
        let mut was_installed = false;
        for path in [link_path, self.get_unit_path()] {
            match fs::remove_file(&path) {
                Ok(()) => was_installed = true,
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {}
                // A read-only disk refuses the deletion of an absent file too.
                Err(_) if path.symlink_metadata().is_err() => {}
                result => result.with_context(|| format!("cannot delete {}", path.display()))?,
            }
        }
        if was_installed {
            // `systemctl edit` creates this directory.
            let _ = fs::remove_dir_all(self.get_unit_path().with_added_extension("d"));
            let _ = run_systemctl(&["daemon-reload"]);
        }
        Ok(())
    }

    fn get_unit_path(&self) -> PathBuf {
        self.unit_directory.join(&self.unit_name)
    }
}

/// Returns the unit whose command has `data_directory`. Its name is of no use once a link in that
/// path has another target, or none.
fn find_unit_name(unit_directory: &Path, data_directory: &Path) -> Option<String> {
    let option = build_directory_option(data_directory).ok()?;
    let entries = fs::read_dir(unit_directory).ok()?.flatten();
    (entries.filter_map(|entry| entry.file_name().into_string().ok()))
        .filter(|name| name.starts_with("vesna-") && name.ends_with(".service"))
        .find(|name| {
            fs::read_to_string(unit_directory.join(name)).is_ok_and(|text| text.contains(&option))
        })
}

fn build_directory_option(data_directory: &Path) -> Result<String> {
    let normal_path: PathBuf = data_directory.components().collect();
    // systemd substitutes variables in the arguments, though not in the program's path.
    Ok(format!(" --data-dir {} ", quote_path(&normal_path)?.replace('$', "$$")))
}

fn build_unit_text(program_path: &Path, data_directory: &Path) -> Result<String> {
    ensure!(
        !program_path.to_string_lossy().contains(['\'', '"', '\\']),
        "systemd runs no program whose path has a quotation mark, an apostrophe or a backslash; \
         move {program_path:?} to another directory"
    );
    let (program, option) = (quote_path(program_path)?, build_directory_option(data_directory)?);
    let command = format!("ExecStart={program}{option}");
    let lines = (TEMPLATE.lines())
        .filter(|line| !line.starts_with('#') && !line.starts_with("Documentation="))
        .map(|line| line.replace(&format!("ExecStart={TEMPLATE_PROGRAM} "), &command) + "\n");
    Ok(lines.collect::<String>().trim_start().to_owned())
}

/// Escapes `path` as one word of a unit's command line.
fn quote_path(path: &Path) -> Result<String> {
    let text = (path.to_str().filter(|text| !text.contains(char::is_control)))
        .with_context(|| format!("a service cannot use the path {path:?}; rename it"))?;
    Ok(format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\"").replace('%', "%%")))
}

fn enable_lingering() -> Result<()> {
    let user_id = get_user_id().to_string();
    let state = run_program(Command::new("loginctl").args(["show-user", &user_id, "-p", "Linger"]));
    if state.is_ok_and(|state| state.trim() == "Linger=yes") {
        return Ok(());
    }
    run_program(Command::new("loginctl").args(["--no-ask-password", "enable-linger", &user_id]))
        .map(drop)
        .with_context(|| {
            format!(
                "the service would not start without a login; run `sudo loginctl enable-linger \
                 {user_id}`, and then this command again"
            )
        })
}

fn run_systemctl(arguments: &[&str]) -> Result<()> {
    let mut command = Command::new("systemctl");
    // A shell from `su` or cron lacks the variable by which `systemctl` finds the manager.
    if env::var_os("XDG_RUNTIME_DIR").is_none() {
        command.env("XDG_RUNTIME_DIR", format!("/run/user/{}", get_user_id()));
    }
    run_program(command.arg("--user").args(arguments)).map(drop)
}

/// Returns the stdout of `command`, or its stderr as one line.
fn run_program(command: &mut Command) -> Result<String> {
    let name = command.get_program().display().to_string();
    let output =
        command.stdin(Stdio::null()).output().with_context(|| format!("cannot run {name}"))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{name} failed: {}",
        Vec::from_iter(stderr.split_whitespace()).join(" ")
    );
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

fn get_user_id() -> u32 {
    cfg_select! {
        unix => rustix::process::getuid().as_raw(),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unit_escapes_its_paths() {
        let text = build_unit_text(Path::new("/a b%/vesna"), Path::new(r#"/да $H %h "q" \b/"#));
        let expected = r#"ExecStart="/a b%%/vesna" --data-dir "/да $$H %%h \"q\" \\b" run "#;
        assert!(text.unwrap().lines().any(|line| line.starts_with(expected)));
        assert!(build_unit_text(Path::new("/vesna"), Path::new("/a\nUser=root")).is_err());
    }

    #[test]
    fn program_path_that_systemd_refuses_is_refused() {
        for path in ["/editor's tools/vesna", "/\"q\"/vesna", "/a\\b/vesna"] {
            let error = build_unit_text(Path::new(path), Path::new("/data")).unwrap_err();
            assert!(error.to_string().contains(&format!("{path:?}")), "{error}");
        }
        assert!(build_unit_text(Path::new("/vesna"), Path::new("/editor's data")).is_ok());
    }
}
