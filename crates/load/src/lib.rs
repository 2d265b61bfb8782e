//! A load generator and benchmark that speak only public protocols.
