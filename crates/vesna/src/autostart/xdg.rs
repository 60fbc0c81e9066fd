//! An XDG autostart entry. `auto_launch` ignores `XDG_CONFIG_HOME`, and truncates the entry before
//! it writes it.

use std::path::PathBuf;
use std::{env, fs, io, iter};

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
        Ok(self.read_text()?.is_some_and(|text| !text.lines().any(is_disabling_line)))
    }

    fn read_text(&self) -> io::Result<Option<String>> {
        self.list_paths().find(|path| path.exists()).map(fs::read_to_string).transpose()
    }

    pub(super) fn enable(&self) -> io::Result<()> {
        let Self { name, command } = self;
        let text = format!(
            "[Desktop Entry]\nType=Application\nName={name}\nExec={command}\nTerminal=false\n"
        );
        self.write_files(|_| text.clone())
    }

    /// Changes only `Exec`, since the other keys belong to the desktop. A new file gets those of `source`.
    pub(super) fn update_command(&self, source: &Self) -> io::Result<()> {
        let source_text = source.read_text()?.ok_or(io::ErrorKind::NotFound)?;
        let convert_line = |line: &str| match parse_line(line) {
            Some(("Exec", _)) => format!("Exec={}\n", self.command),
            _ => format!("{line}\n"),
        };
        self.write_files(|text| text.unwrap_or(&source_text).lines().map(convert_line).collect())
    }

    /// Replaces each file of the entry by what `build_text` makes of its text.
    fn write_files(&self, build_text: impl Fn(Option<&str>) -> String) -> io::Result<()> {
        let mut paths = self.list_paths();
        let first_path = paths.next().ok_or(io::ErrorKind::NotFound)?;
        first_path.parent().map_or(Ok(()), fs::create_dir_all)?;
        for path in iter::once(first_path).chain(paths.filter(|path| path.exists())) {
            let old_text = fs::read_to_string(&path).ok();
            let text = build_text(old_text.as_deref());
            if old_text.as_ref() != Some(&text) {
                vesna_store::replace_file(&path, text.as_bytes())?;
            }
        }
        Ok(())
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

fn parse_line(line: &str) -> Option<(&str, &str)> {
    line.split_once('=').map(|(key, value)| (key.trim(), value.trim()))
}

/// Returns whether `line` is one by which a desktop's own settings turn an entry off.
fn is_disabling_line(line: &str) -> bool {
    let desktops = env::var("XDG_CURRENT_DESKTOP").unwrap_or_default();
    let has_desktop =
        |list: &str| desktops.split(':').any(|name| list.split(';').any(|item| item == name));
    match parse_line(line) {
        Some(("Hidden", "true")) => true,
        Some(("NotShowIn", list)) if !desktops.is_empty() => has_desktop(list),
        Some(("OnlyShowIn", list)) if !desktops.is_empty() => !has_desktop(list),
        Some((key, "false")) => key.ends_with("-Autostart-enabled"),
        _ => false,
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
