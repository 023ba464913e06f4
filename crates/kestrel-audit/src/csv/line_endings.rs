//! Ends every line of a text with one line feed, because the CSV parser counts only those.

use std::io::{self, Read};

pub(super) struct LineFeedReader<R> {
    input: R,
    /// The latest byte of `input`.
    previous_byte: u8,
}

impl<R> LineFeedReader<R> {
    pub fn new(input: R) -> Self {
        Self {
            input,
            previous_byte: b'\n',
        }
    }

    /// Converts `bytes`, which are not empty, in place. Returns their new length.
    fn convert_endings(&mut self, bytes: &mut [u8]) -> usize {
        if self.previous_byte != b'\r' && !bytes.contains(&b'\r') {
            self.previous_byte = bytes[bytes.len() - 1];
            return bytes.len();
        }
        let mut length = 0;
        for index in 0..bytes.len() {
            let byte = bytes[index];
            if [std::mem::replace(&mut self.previous_byte, byte), byte] != *b"\r\n" {
                bytes[length] = if byte == b'\r' { b'\n' } else { byte };
                length += 1;
            }
        }
        length
    }
}

impl<R: Read> Read for LineFeedReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let mut length = self.input.read(buffer)?;
            if length == 0 {
                if buffer.is_empty() || b"\r\n".contains(&self.previous_byte) {
                    return Ok(0);
                }
                (buffer[0], length) = (b'\n', 1);
            }
            if let length @ 1.. = self.convert_endings(&mut buffer[..length]) {
                return Ok(length);
            }
        }
    }
}
