//! Leaves out the spaces, tabs and CRs at the end of a line that arrives in fragments.

use super::{StopReading, decode::BUFFER_BYTES};

/// The longest run of blanks within a line. No buffer holds one, so whether a run is refused does not depend on where
/// buffers end.
const RUN_BYTES_MAX: usize = 4 * BUFFER_BYTES;

#[inline(always)]
pub fn is_blank(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b'\r')
}

/// The blanks with which a line ends so far. They are part of it only if something else follows.
#[derive(Default)]
pub struct HeldBlanks(Vec<u8>);

impl HeldBlanks {
    /// Takes a line's next fragment, and passes on whatever is now known to be part of the line.
    #[inline(always)]
    pub fn trim(
        &mut self,
        fragment: &[u8],
        mut pass_on: impl FnMut(&[u8]) -> Result<(), StopReading>,
    ) -> Result<(), StopReading> {
        let end = fragment.iter().rposition(|&byte| !is_blank(byte)).map_or(0, |last| last + 1);
        let (text, blanks) = fragment.split_at(end);
        if !text.is_empty() {
            if !self.0.is_empty() {
                pass_on(&self.release(text)?)?;
            }
            pass_on(text)?;
        }
        if self.0.len() <= RUN_BYTES_MAX {
            self.0.extend_from_slice(blanks);
        }
        Ok(())
    }

    /// Forgets the blanks, since the line has ended.
    pub fn end_line(&mut self) {
        self.0.clear();
    }

    #[cold]
    fn release(&mut self, next: &[u8]) -> Result<Vec<u8>, StopReading> {
        if self.0.len() + next.iter().take_while(|&&byte| is_blank(byte)).count() > RUN_BYTES_MAX {
            return Err(StopReading::Refused(format!("it has over {RUN_BYTES_MAX} blanks in a row")));
        }
        Ok(std::mem::take(&mut self.0))
    }
}
