mod custodian;
mod faults;
mod padding;
mod releases;
mod testbed;
