//! Tests of the `vesna` binary, as real processes on loopback.
#![expect(clippy::unwrap_used, reason = "a panic in a helper fails the test that called it")]

mod api;
mod backup;
mod browse;
mod catalog_health;
mod catalog_integrity;
mod catalog_releases;
mod catalog_restore;
mod catalog_review;
mod catalog_rollback;
mod catalogs;
mod clients;
mod collection_lifecycle;
mod commands;
mod concurrent_gets;
mod connections;
mod damaged_state;
mod deletion;
#[cfg(target_os = "linux")]
mod deletion_model;
mod demo;
mod deposit_commands;
mod deposit_editions;
mod deposit_faults;
#[cfg(target_os = "linux")]
mod deposit_memory;
mod deposit_origins;
mod deposit_reports;
mod deposit_restores;
mod deposit_upgrade;
mod deposit_withdrawals;
mod deposits;
mod devices;
mod download_identity;
mod download_imports;
#[cfg(target_os = "linux")]
mod download_memory;
mod download_origin;
#[cfg(unix)]
mod download_upgrade;
mod downloads;
mod edited_downloads;
mod edition_directory;
mod edition_files;
mod edition_integrity;
mod edition_model;
mod edition_replacement;
mod editions;
mod entries;
mod exports;
mod fetch;
#[cfg(target_os = "linux")]
mod friendships;
mod groups;
mod harness;
#[cfg(target_os = "linux")]
mod input;
#[cfg(unix)]
mod intact_playback;
mod mirror;
mod mirror_faults;
mod mirror_import;
#[cfg(target_os = "linux")]
mod model;
mod operator;
#[cfg(unix)]
mod pending;
mod privacy;
#[cfg(target_os = "linux")]
mod procedures;
#[cfg(target_os = "linux")]
mod programme_identity;
mod programmes;
mod publications;
mod relays;
#[cfg(unix)]
mod renamed_shares;
mod revocation;
mod search;
#[cfg(unix)]
mod secrets;
mod series;
#[cfg(target_os = "linux")]
mod service;
mod settings;
#[cfg(unix)]
mod shared_editions;
mod sharing;
mod signed_directory;
mod strangers_files;
mod streams;
#[cfg(target_os = "linux")]
mod terminal;
mod upgrade;
#[cfg(target_os = "linux")]
mod upgrade_0_3_0;
mod upgrade_12702c6;
mod upgrade_fb2d487;
#[cfg(target_os = "linux")]
mod urgent_commands;
#[cfg(unix)]
mod wipe;
#[cfg(unix)]
mod withdrawals;
