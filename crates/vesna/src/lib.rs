//! The Vesna application: a node with its local API, and the command line.
//!
//! `vesna run` owns the data directory and serves the [`api`]. The other commands and the web page
//! are clients of that API, and have no other access to the node.

pub mod api;
mod autostart;
mod cli;
mod config;
mod daemon;
mod login_file;
mod paths;
mod process;
mod run_files;
mod service;
mod setup;
mod text;
mod typed_time;
mod web;
mod wipe;

pub use cli::run_command_line;
pub use daemon::run_node;
