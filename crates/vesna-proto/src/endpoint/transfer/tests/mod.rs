//! Both ends of circuits, with honest and with forged input.

mod disks;
mod downloads;
mod locators;
pub(super) mod testbed;
mod uploads;
