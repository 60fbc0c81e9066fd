//! The Vesna application: a node with its local API, and the command line.
