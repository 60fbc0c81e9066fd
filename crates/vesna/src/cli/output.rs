//! Everything that a command prints.
//!
//! Names and tags come from strangers. Every line passes through this module, which lets no
//! character through that could start an escape sequence, forge a line or reorder the text.

use std::fmt::{Display, Write as _};
use std::io::{self, BufRead, ErrorKind, IsTerminal, Read, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::{DecimalBytes, ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use crate::text::is_unsafe;

const SPINNER_INTERVAL: Duration = Duration::from_millis(200);

/// In bytes. Linux silently discards what exceeds 4,095 in a line that can be edited.
const MAX_TERMINAL_LINE_LEN: usize = 4000;

/// The form of a command's results.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    Text,
    Json,
}

impl Format {
    /// Prints one result: `object` as JSON, or else `text`.
    pub(super) fn print_result(self, object: &impl Serialize, text: impl Display) -> Result<()> {
        match self {
            Self::Text => print_line(text),
            Self::Json => print_json(object),
        }
    }

    /// Prints one result: `object` as JSON, or else `text` as a notice.
    pub(super) fn print_outcome(self, object: &impl Serialize, text: impl Display) -> Result<()> {
        if self == Self::Json {
            return print_json(object);
        }
        print_notice(text);
        Ok(())
    }
}

/// The reader of stdout has exited.
#[derive(Debug, thiserror::Error)]
#[error("stdout is closed")]
pub(super) struct StdoutClosed;

/// Prints one line on stdout.
pub(super) fn print_line(text: impl Display) -> Result<()> {
    write_stdout((sanitize_text(&text.to_string()) + "\n").as_bytes())
}

/// Prints one line of JSON on stdout.
pub(super) fn print_json(object: &impl Serialize) -> Result<()> {
    write_stdout((escape_json(&serde_json::to_string(object)?) + "\n").as_bytes())
}

/// Prints one line on stderr. A failure to do so has nowhere to be reported.
pub(super) fn print_notice(text: impl Display) {
    let _ = writeln!(io::stderr(), "{}", sanitize_text(&text.to_string()));
}

/// Writes trusted bytes to stdout.
pub(super) fn write_stdout(bytes: &[u8]) -> Result<()> {
    match io::stdout().write_all(bytes) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Err(StdoutClosed.into()),
        result => result.context("cannot write to stdout"),
    }
}

/// Whether the command line has `--json`. A script may run in a terminal, and answers no question.
static ARE_PROMPTS_DISABLED: AtomicBool = AtomicBool::new(false);

/// Makes [`can_prompt`] false for the rest of the process.
pub(super) fn disable_prompts() {
    ARE_PROMPTS_DISABLED.store(true, Ordering::Relaxed);
}

/// Returns whether a person can see a question and answer it.
pub(super) fn can_prompt() -> bool {
    !ARE_PROMPTS_DISABLED.load(Ordering::Relaxed)
        && io::stdin().is_terminal()
        && io::stderr().is_terminal()
}

/// Asks for a link that the arguments lack, while stdin is a terminal.
pub(super) fn prompt_link() -> Result<String> {
    ensure!(!ARE_PROMPTS_DISABLED.load(Ordering::Relaxed), "give a hash or a link as an argument");
    Ok(prompt_text("Hash or link: ")?)
}

/// Returns whether a person, and not a script, also reads the results.
pub(super) fn is_interactive() -> bool {
    can_prompt() && io::stdout().is_terminal()
}

/// Asks a question on stderr, and returns the line that is typed.
pub(super) fn prompt_line(question: &str) -> io::Result<String> {
    Ok(decode_input(prompt_bytes(question)?)?.trim().to_owned())
}

fn prompt_bytes(question: &str) -> io::Result<Vec<u8>> {
    write!(io::stderr(), "{}", sanitize_text(question))?;
    let mut line = Vec::new();
    io::stdin().lock().read_until(b'\n', &mut line)?;
    Ok(line)
}

/// Reads all that is pasted before it checks any of it.
fn prompt_pasted_lines(question: &str) -> io::Result<String> {
    let mut line = prompt_bytes(question)?;
    line.pop_if(|last| *last == b'\n');
    decode_input([line, read_pending_input()?].join(&b'\n'))
}

/// Returns the text on stdin up to its end, or its first `max_len` bytes.
pub(super) fn read_input(max_len: u64) -> io::Result<String> {
    let mut bytes = Vec::new();
    io::stdin().take(max_len).read_to_end(&mut bytes)?;
    decode_input(bytes)
}

fn decode_input(bytes: Vec<u8>) -> io::Result<String> {
    let mut lines = bytes.split(|&byte| byte == b'\n');
    if io::stdin().is_terminal() && lines.any(|line| line.len() > MAX_TERMINAL_LINE_LEN) {
        return Err(io::Error::other(format!(
            "a line exceeds {MAX_TERMINAL_LINE_LEN} bytes, so the terminal may have cut it; paste shorter lines, or redirect stdin from a file"
        )));
    }
    String::from_utf8(bytes).map_err(|_| io::Error::other("the text on stdin is not in UTF-8"))
}

/// Asks a question on stderr, and returns the line that is typed, or all lines that are pasted.
///
/// Pasted lines that are left unread would reach the shell, which runs and records them.
pub(super) fn prompt_text(question: &str) -> io::Result<String> {
    Ok(prompt_pasted_lines(question)?.trim().to_owned())
}

/// Like [`prompt_text`], but goes on until the last line is an empty one.
pub(super) fn prompt_paragraph(question: &str) -> io::Result<String> {
    let mut text = prompt_pasted_lines(question)?;
    while !(text.ends_with('\n') && text.lines().next_back().unwrap_or_default().trim().is_empty())
    {
        text += &prompt_pasted_lines("")?;
    }
    Ok(text)
}

/// Returns what the terminal delivers until it pauses for 0.1 s, also an unfinished line.
fn read_pending_input() -> io::Result<Vec<u8>> {
    #[cfg(unix)]
    if io::stdin().is_terminal() {
        use rustix::termios::{
            LocalModes, OptionalActions, SpecialCodeIndex, tcgetattr, tcsetattr,
        };

        let original = tcgetattr(io::stdin())?;
        let mut unbuffered = original.clone();
        unbuffered.local_modes.remove(LocalModes::ICANON);
        unbuffered.special_codes[SpecialCodeIndex::VMIN] = 0;
        unbuffered.special_codes[SpecialCodeIndex::VTIME] = 1;
        tcsetattr(io::stdin(), OptionalActions::Now, &unbuffered)?;
        let mut bytes = Vec::new();
        let result = io::stdin().read_to_end(&mut bytes);
        tcsetattr(io::stdin(), OptionalActions::Now, &original)?;
        // A pending Ctrl-D is read as itself, or on Linux as a zero byte.
        bytes.retain(|byte| !matches!(byte, 0 | 4));
        return result.map(|_| bytes);
    }
    Ok(Vec::new())
}

/// Asks a question whose default answer is no.
pub(super) fn confirm_action(question: &str) -> io::Result<bool> {
    Ok(parse_answer(&prompt_line(&format!("{question} [y/N] "))?) == Some(true))
}

/// Asks until the answer is a yes, a no, or empty, which is `None`.
pub(super) fn prompt_answer(prompt: &str) -> io::Result<Option<bool>> {
    loop {
        let line = prompt_line(prompt)?;
        match parse_answer(&line) {
            None if !line.is_empty() => print_notice("Answer y or n."),
            answer => return Ok(answer),
        }
    }
}

fn parse_answer(line: &str) -> Option<bool> {
    match line.to_lowercase().as_str() {
        "y" | "yes" | "д" | "да" => Some(true),
        "n" | "no" | "н" | "нет" => Some(false),
        _ => None,
    }
}

/// Formats a number of bytes for people.
pub(super) fn format_size(size: u64) -> String {
    DecimalBytes(size).to_string()
}

/// Formats a rate for people.
pub(super) fn format_rate(kbit: u64) -> String {
    format!("{:.1} Mbit/s", kbit as f64 / 1000.0)
}

/// Formats a count with its regular noun: "1 file", "2 files".
pub(super) fn format_count(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Formats the time since `unix_s` in the largest unit of which it has at least two.
pub(super) fn format_age(unix_s: u64) -> String {
    let age_s = vesna_node::get_unix_time().saturating_sub(unix_s);
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let (unit_s, noun) =
        units.into_iter().find(|(unit_s, _)| age_s >= 2 * unit_s).unwrap_or((1, "second"));
    format_count(age_s / unit_s, noun)
}

/// A progress bar on stderr. It is drawn only on a terminal, and erased when dropped.
pub(super) struct ProgressDisplay(ProgressBar);

impl ProgressDisplay {
    pub(super) fn new() -> Result<Self> {
        Self::with_template("{spinner} {percent:>3}% [{bar:20}] {wide_msg}")
    }

    /// Creates a display without a bar, for work of unknown size.
    pub(super) fn with_spinner() -> Result<Self> {
        Self::with_template("{spinner} {wide_msg}")
    }

    fn with_template(template: &str) -> Result<Self> {
        let style = ProgressStyle::with_template(template)?;
        let bar = ProgressBar::no_length().with_style(style.progress_chars("=> "));
        if !bar.is_hidden() {
            bar.enable_steady_tick(SPINNER_INTERVAL);
        }
        Ok(Self(bar.with_finish(ProgressFinish::AndClear)))
    }

    pub(super) fn update(&self, done_bytes: u64, total_bytes: u64, message: &str) {
        self.0.set_length(total_bytes.max(1));
        self.0.set_position(done_bytes);
        self.0.set_message(sanitize_text(message));
    }

    /// Runs `print` while the bar is erased.
    pub(super) fn suspend<T>(&self, print: impl FnOnce() -> T) -> T {
        self.0.suspend(print)
    }

    pub(super) fn is_visible(&self) -> bool {
        !self.0.is_hidden()
    }
}

fn sanitize_text(text: &str) -> String {
    text.replace(is_unsafe, "\u{fffd}")
}

/// Escapes the unsafe characters that JSON allows in strings. The value stays the same.
fn escape_json(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    for character in json.chars() {
        if is_unsafe(character) {
            let _ = write!(escaped, "\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE_NAME: &str = "Весна\x1b[2J\u{9b}\r\n\u{202e}3pm\x7f.exe";

    #[test]
    fn text_keeps_only_printable_characters() {
        assert_eq!(sanitize_text(HOSTILE_NAME), "Весна�[2J����3pm�.exe");
    }

    #[test]
    fn json_is_printable_and_keeps_its_value() {
        let json = escape_json(&serde_json::to_string(HOSTILE_NAME).unwrap());
        assert_eq!(sanitize_text(&json), json);
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), HOSTILE_NAME);
    }
}
