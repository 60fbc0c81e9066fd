//! The `vesna` binary.

fn main() -> std::process::ExitCode {
    vesna::run_command_line()
}
