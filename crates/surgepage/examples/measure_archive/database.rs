//! A generated database and log, from which any page at any position can be computed.

use std::collections::HashMap;
use std::io;

use anyhow::Result;
use fastrand::Rng;
use surgepage_archive::{Extent, PageSource};
use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{PageId, Position, Writer};
use surgepage_format::{PAGE_SIZE, Page, mix_bits};

const HOT_PAGE_COUNT: u32 = 4;
const HOT_WRITE_FRACTION: f64 = 0.02;

/// The pages before the log. The first `random_bytes` of each are incompressible.
#[derive(Clone, Copy)]
pub struct InitialPages {
    pub page_count: u32,
    pub random_bytes: usize,
}

impl InitialPages {
    fn build_page(self, block: u32) -> Page {
        let mut page = [0; PAGE_SIZE];
        Rng::with_seed(mix_bits(block.into())).fill(&mut page[..self.random_bytes]);
        page
    }
}

impl PageSource for InitialPages {
    fn describe(&self) -> String {
        format!("{} generated pages", self.page_count)
    }

    fn list_extents(&self) -> io::Result<Vec<Extent>> {
        Ok(vec![Extent { first: PageId::new(1, 0), page_count: self.page_count }])
    }

    fn read_pages(&self, first: PageId, pages: &mut [Page]) -> io::Result<()> {
        pages
            .iter_mut()
            .zip(first.block..)
            .for_each(|(page, block)| *page = self.build_page(block));
        Ok(())
    }
}

pub struct Database {
    pub initial: InitialPages,
    /// The start of each record of a block, which is also its seed, and its end.
    records: HashMap<u32, Vec<(Position, Position)>>,
    pub end: Position,
}

/// Returns the offset and the 40 to 180 bytes, half of them random, of the record at `start`.
fn generate_write(start: Position) -> (usize, Vec<u8>) {
    let mut random = Rng::with_seed(mix_bits(start.0));
    let mut data = vec![b' '; random.usize(40..=180)];
    let random_count = data.len() / 2;
    random.fill(&mut data[..random_count]);
    (random.usize(..PAGE_SIZE - data.len()), data)
}

impl Database {
    pub fn new(initial: InitialPages) -> Self {
        Self { initial, records: HashMap::new(), end: Position(0) }
    }

    /// Returns a hot block, or else one whose rank has a Zipf distribution with the exponent 1.
    pub fn choose_written_block(&self, random: &mut Rng) -> u32 {
        if random.f64() < HOT_WRITE_FRACTION {
            return random.u32(..HOT_PAGE_COUNT);
        }
        let rank = f64::from(self.initial.page_count).powf(random.f64());
        (mix_bits(rank as u64) % u64::from(self.initial.page_count)) as u32
    }

    pub async fn append_batch(&mut self, writer: &Writer, random: &mut Rng) -> Result<()> {
        let mut batch = Vec::new();
        while batch.len() < 1 << 20 {
            let (block, start) = (self.choose_written_block(random), self.end + batch.len() as u64);
            let (offset, data) = generate_write(start);
            let operation = Operation::Write { offset: offset as u16, data: &data };
            encode_record(&mut batch, PageId::new(1, block), operation)?;
            self.records.entry(block).or_default().push((start, self.end + batch.len() as u64));
        }
        self.end = writer.append(batch).await?.end;
        Ok(())
    }

    pub fn compute_page(&self, block: u32, position: Position) -> Page {
        let mut page = self.initial.build_page(block);
        let records = self.records.get(&block).into_iter().flatten();
        for (start, _) in records.take_while(|(_, end)| *end <= position) {
            let (offset, data) = generate_write(*start);
            page[offset..][..data.len()].copy_from_slice(&data);
        }
        page
    }
}
