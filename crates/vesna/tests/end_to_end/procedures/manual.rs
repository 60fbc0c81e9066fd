//! Reads the commands of one section of the manual, and runs them in a shell on a pseudoterminal.

use std::collections::VecDeque;
use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use crate::harness::{TestNode, WAIT_TIMEOUT, get_binary_path};

/// The answer to every prompt for a passphrase.
pub(super) const PASSPHRASE: &str = "five random words of a passphrase";

/// The commands of a section. A test must give all of them, in the printed order.
pub(super) struct Procedure {
    text: String,
    commands: VecDeque<String>,
    substitutions: Vec<(String, String)>,
}

fn read_page(page: &str) -> String {
    fs::read_to_string(format!("{}/../../docs/{page}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

/// Returns the commands in the code blocks of `text`, without prompts and comments. A line with a
/// deeper indentation continues the command before it.
fn parse_commands(text: &str) -> VecDeque<String> {
    let mut commands = VecDeque::<String>::new();
    for line in text.lines().filter_map(|line| line.strip_prefix("    ")) {
        let line = line.split_once("$ ").map_or(line, |(_, command)| command.trim_start());
        let line = line.split_once(" # ").map_or(line, |(command, _)| command).trim_end();
        match commands.back_mut().filter(|_| line.starts_with(' ')) {
            Some(command) => *command += &format!("\n{line}"),
            None => commands.push_back(line.to_owned()),
        }
    }
    commands
}

/// Returns the subcommand and the options of each command of `page`, which no translation changes.
pub(super) fn list_command_words(page: &str) -> Vec<Vec<String>> {
    let select_words = |command: &String| {
        let words = command.split_whitespace().enumerate();
        let words = words.filter(|(index, word)| {
            word.starts_with('-') || (*index < 3 && word.bytes().all(|it| it.is_ascii_lowercase()))
        });
        words.map(|(_, word)| word.to_owned()).collect()
    };
    parse_commands(&read_page(page)).iter().map(select_words).collect()
}

impl Procedure {
    /// Reads the text between `heading` and the next heading of `page` in `docs/`.
    pub(super) fn read(page: &str, heading: &str) -> Self {
        let page_text = read_page(page);
        let section = page_text.split_once(&format!("# {heading}\n"));
        let text = section.unwrap_or_else(|| panic!("{page} has no heading {heading:?}")).1;
        let text = text.split("\n#").next().unwrap().to_owned();
        Self { commands: parse_commands(&text), text, substitutions: Vec::new() }
    }

    /// Replaces `placeholder` by `value` in all later commands.
    pub(super) fn substitute(&mut self, placeholder: &str, value: &str) {
        self.substitutions.push((placeholder.to_owned(), value.to_owned()));
    }

    /// Asserts that `expected` is the next command, and does not run it.
    #[track_caller]
    pub(super) fn skip(&mut self, expected: &str) {
        assert_eq!(self.commands.pop_front().as_deref(), Some(expected), "the manual has changed");
    }

    /// Leaves out the remaining commands, which another test gives.
    pub(super) fn abandon(mut self) {
        self.commands.clear();
    }

    /// Runs the next command, which must be `expected`, answers yes, and returns its output.
    #[track_caller]
    pub(super) fn run(&mut self, node: &TestNode, expected: &str) -> String {
        self.skip(expected);
        self.run_in_terminal(node, expected, "y")
    }

    /// Like [`Self::run`], but answers no.
    #[track_caller]
    pub(super) fn run_declining(&mut self, node: &TestNode, expected: &str) -> String {
        self.skip(expected);
        self.run_in_terminal(node, expected, "n")
    }

    /// Like [`Self::run`], for a command of several lines.
    #[track_caller]
    pub(super) fn run_script(&mut self, node: &TestNode, first_line: &str) -> String {
        let script = self.commands.pop_front().unwrap();
        assert_eq!(script.lines().next(), Some(first_line), "the manual has changed");
        self.run_in_terminal(node, &script, "y")
    }

    /// Runs `command`, which a sentence of the section must give.
    #[track_caller]
    pub(super) fn run_inline(&self, node: &TestNode, command: &str) -> String {
        assert!(self.text.contains(&format!("`{command}`")), "the manual has changed");
        self.run_in_terminal(node, command, "y")
    }

    #[track_caller]
    fn run_in_terminal(&self, node: &TestNode, command: &str, answer: &str) -> String {
        let command = (self.substitutions.iter())
            .fold(command.to_owned(), |text, (placeholder, value)| {
                text.replace(placeholder, value)
            });
        let script =
            format!("set -e; vesna() {{ \"$VESNA\" --data-dir ~/data \"$@\"; }}; {command}");
        let output_path = node.resolve_path("terminal-output");
        // `script` of util-linux runs the command on a pseudoterminal, and copies its output.
        let mut terminal = Command::new("script");
        terminal
            .args(["--quiet", "--return", "--command", &script, "/dev/null"])
            .envs([("VESNA", get_binary_path()), ("HOME", node.resolve_path(""))])
            .envs([("SHELL", "/bin/sh"), ("TERM", "dumb"), ("TZ", "UTC")])
            .env_remove("VESNA_PASSPHRASE_FILE")
            .current_dir(node.resolve_path(""))
            .stdin(Stdio::piped())
            .stdout(fs::File::create(&output_path).unwrap());
        node.apply_clock_offset(&mut terminal);
        let mut process = terminal.spawn().unwrap();
        let mut keyboard = process.stdin.take().unwrap();
        let read_output = || String::from_utf8_lossy(&fs::read(&output_path).unwrap()).into_owned();
        let mut answered_line_count = 0;
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while process.try_wait().unwrap().is_none() {
            let output = read_output();
            let line_count = output.split('\n').count();
            let prompt = output.rsplit('\n').next().unwrap().to_lowercase();
            let reply = if prompt.ends_with("[y/n] ") || prompt.ends_with("(enter)? ") {
                Some(answer)
            } else {
                (prompt.contains("passphrase") && prompt.ends_with(": ")).then_some(PASSPHRASE)
            };
            if let Some(reply) = reply.filter(|_| line_count > answered_line_count) {
                answered_line_count = line_count;
                writeln!(keyboard, "{reply}").unwrap();
            }
            if Instant::now() > deadline {
                process.kill().unwrap();
            }
            thread::sleep(Duration::from_millis(20));
        }
        let output = read_output();
        println!("$ {command}\n{output}");
        assert!(process.wait().unwrap().success(), "{command}: {output}");
        output
    }
}

impl Drop for Procedure {
    fn drop(&mut self) {
        let commands = &self.commands;
        assert!(commands.is_empty() || thread::panicking(), "no test gives {commands:?}");
    }
}
