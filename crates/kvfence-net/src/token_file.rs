//! A client's token in a file that may change.

use std::io;
use std::path::Path;

use kvfence_core::credential::Token;

use crate::{Watched, read_text_file};

/// A file with the output of `kvfence token`. New connections use its last valid token.
#[derive(Clone, Debug)]
pub struct TokenFile(pub(crate) Watched<Token>);

impl TokenFile {
    /// Reads `path` and keeps following it.
    pub fn load(path: &Path) -> io::Result<Self> {
        // No part of a token is a token, so an incomplete file is invalid.
        Watched::load(&[path], |paths, _| read_token(&paths[0])).map(Self)
    }
}

fn read_token(path: &Path) -> io::Result<Token> {
    let parse =
        |text: String| text.parse().map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error));
    read_text_file(path).and_then(parse).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot use token file {}: {error}", path.display()))
    })
}
