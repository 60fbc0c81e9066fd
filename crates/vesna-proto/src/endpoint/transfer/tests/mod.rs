//! Both ends of circuits, with honest and with forged input.

mod disks;
mod downloads;
mod locators;
mod testbed;
mod uploads;
