//! The local HTTP API, as `docs/internals/api.md` specifies it.
//!
//! It listens on loopback only; other devices get the separate routers of `devices`. Whoever can read the [`Endpoint`] file owns the node; other users
//! of the machine and other sites in the owner's browser get nothing but the page's assets.

mod admission;
mod browse;
mod catalogs;
mod client;
mod collections;
mod connections;
mod content;
mod deposits;
mod devices;
mod directories;
mod downloads;
mod endpoint;
mod entries;
mod error;
mod exports;
mod follows;
mod friends;
mod gateway;
mod guard;
mod handler;
mod handover;
mod login;
mod mirror;
mod playback;
mod proof;
mod proxy;
mod publications;
mod router;
mod search;
mod secrets;
mod server;
mod settings;
mod shares;
mod startup;
mod status;
pub mod types;

pub use client::{Client, ClientError, Lines};
pub use endpoint::Endpoint;
pub(crate) use server::{ServeOutcome, Server, bind_listener};
