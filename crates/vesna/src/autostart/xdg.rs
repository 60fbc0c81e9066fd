//! An XDG autostart entry. `auto_launch` ignores `XDG_CONFIG_HOME`, and truncates the entry before
//! it writes it.

use std::path::PathBuf;
use std::{fs, io, iter};

/// The lines by which a desktop's own settings turn an entry off.
const DISABLING_LINES: [&str; 2] = ["Hidden=true", "X-GNOME-Autostart-enabled=false"];

pub(super) struct Entry {
    name: String,
    command: String,
}

impl Entry {
    pub(super) fn new(name: &str, program_path: &str, arguments: &[&str]) -> Self {
        let words = iter::once(&program_path).chain(arguments).map(|word| quote_argument(word));
        Self { name: name.to_owned(), command: Vec::from_iter(words).join(" ") }
    }

    pub(super) fn get_app_name(&self) -> &str {
        &self.name
    }

    pub(super) fn is_enabled(&self) -> io::Result<bool> {
        let Some(path) = self.list_paths().find(|path| path.exists()) else { return Ok(false) };
        Ok(!fs::read_to_string(path)?.lines().any(|line| DISABLING_LINES.contains(&line)))
    }

    pub(super) fn enable(&self) -> io::Result<()> {
        let Self { name, command } = self;
        let text = format!(
            "[Desktop Entry]\nType=Application\nName={name}\nExec={command}\nTerminal=false\n"
        );
        let mut paths = self.list_paths();
        let first_path = paths.next().ok_or(io::ErrorKind::NotFound)?;
        first_path.parent().map_or(Ok(()), fs::create_dir_all)?;
        (iter::once(first_path).chain(paths.filter(|path| path.exists())))
            .filter(|path| !fs::read(path).is_ok_and(|content| content == text.as_bytes()))
            .try_for_each(|path| vesna_store::replace_file(&path, text.as_bytes()))
    }

    pub(super) fn disable(&self) -> io::Result<()> {
        self.list_paths().filter(|path| path.exists()).try_for_each(fs::remove_file)
    }

    /// Returns the path that a desktop with this environment reads, and then the default one.
    fn list_paths(&self) -> impl Iterator<Item = PathBuf> {
        (dirs::config_dir().into_iter().chain(dirs::home_dir().map(|home| home.join(".config"))))
            .map(|directory| directory.join(format!("autostart/{}.desktop", self.name)))
    }
}

/// Escapes `argument` for the `Exec` key, which is unescaped as a string and then as a command.
fn quote_argument(argument: &str) -> String {
    if argument.chars().all(|character| character.is_alphanumeric() || "/._-".contains(character)) {
        return argument.to_owned();
    }
    let escaped = ['\\', '"', '`', '$'].iter().fold(argument.to_owned(), |text, &character| {
        text.replace(character, &format!("\\{character}"))
    });
    format!("\"{escaped}\"").replace('\\', "\\\\").replace('\n', "\\n").replace('%', "%%")
}

#[cfg(test)]
mod tests {
    #[test]
    fn reserved_characters_are_escaped() {
        assert_eq!(super::quote_argument("/дом/.vesna"), "/дом/.vesna");
        assert_eq!(super::quote_argument("a \"$\\%\n"), r#""a \\"\\$\\\\%%\n""#);
    }
}
