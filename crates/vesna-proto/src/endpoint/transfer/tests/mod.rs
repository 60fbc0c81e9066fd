//! Both ends of circuits, with honest and with forged input.

mod disks;
mod downloads;
mod locators;
mod streams;
pub(super) mod testbed;
mod uploads;
