//! The file format: each process writes one file of length-prefixed postcard records.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use super::{Record, TextIndex};

/// The extension of history files.
pub const FILE_EXTENSION: &str = "history";
const MAX_RECORD_BYTES: usize = 4 << 20;

struct WriterState {
    file: BufWriter<File>,
    text_indexes: HashMap<String, TextIndex>,
    first_error: Option<io::Error>,
}

impl WriterState {
    fn append(&mut self, record: &Record) {
        let bytes = postcard::to_stdvec(record).expect("records are serializable");
        let length = (bytes.len() as u32).to_le_bytes();
        let result = self.file.write_all(&length).and_then(|()| self.file.write_all(&bytes));
        self.first_error = self.first_error.take().or(result.err());
    }
}

/// Appends to one history file. Clones share the file; [`Self::flush`] reports write errors.
#[derive(Clone)]
pub struct HistoryWriter {
    process_id: u32,
    state: Arc<Mutex<WriterState>>,
}

impl HistoryWriter {
    /// Creates a file in `directory` for the process `process_id`.
    pub fn create(directory: &Path, name: &str, process_id: u32) -> Result<Self> {
        let path = directory.join(format!("{name}-{process_id:08x}.{FILE_EXTENSION}"));
        let file = File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        let file = BufWriter::with_capacity(1 << 20, file);
        let mut state = WriterState { file, text_indexes: HashMap::new(), first_error: None };
        state.append(&Record::Start { process_id, name: name.to_owned() });
        state.file.flush()?;
        Ok(Self { process_id, state: Arc::new(Mutex::new(state)) })
    }

    pub fn process_id(&self) -> u32 {
        self.process_id
    }

    pub fn append(&self, record: &Record) {
        self.state.lock().append(record);
    }

    /// Returns the index of `text`, which is written on first use.
    pub fn intern_text(&self, text: &str) -> TextIndex {
        let mut state = self.state.lock();
        if let Some(&index) = state.text_indexes.get(text) {
            return index;
        }
        let index = state.text_indexes.len() as TextIndex;
        state.text_indexes.insert(text.to_owned(), index);
        state.append(&Record::Text(text.to_owned()));
        index
    }

    pub fn flush(&self) -> Result<()> {
        let mut state = self.state.lock();
        state.first_error.take().map_or_else(|| state.file.flush(), Err).context("cannot write the history")
    }

    /// Marks the file as complete.
    pub fn finish(&self) -> Result<()> {
        self.append(&Record::End);
        self.flush()
    }
}

/// Reads one history file.
pub struct HistoryReader {
    file: BufReader<File>,
    bytes: Vec<u8>,
}

impl HistoryReader {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { file: BufReader::with_capacity(64 << 10, file), bytes: Vec::new() })
    }

    /// Returns the next record. The truncated last record of a killed process counts as the end.
    pub fn read_record(&mut self) -> Result<Option<Record>> {
        if !self.read_bytes(4)? {
            return Ok(None);
        }
        let length = u32::from_le_bytes(self.bytes[..].try_into()?) as usize;
        ensure!(length <= MAX_RECORD_BYTES, "a record has {length} bytes; the limit is {MAX_RECORD_BYTES}");
        if !self.read_bytes(length)? {
            return Ok(None);
        }
        Ok(Some(postcard::from_bytes(&self.bytes).context("a history record is malformed")?))
    }

    fn read_bytes(&mut self, byte_count: usize) -> io::Result<bool> {
        self.bytes.resize(byte_count, 0);
        match self.file.read_exact(&mut self.bytes) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            result => result.map(|()| true),
        }
    }
}
