//! The evaluation core that the query languages share.
