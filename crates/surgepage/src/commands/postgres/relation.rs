//! The options with which `get-page` names a PostgreSQL page.

use surgepage_format::PageId;
use surgepage_postgres::{Fork, Lsn, RelationFile};

#[derive(clap::Args)]
#[command(next_help_heading = "PostgreSQL pages")]
pub struct RelationArguments {
    /// The relation as pg_relation_filepath prints it, such as base/5/16384
    #[arg(long, value_name = "PATH", value_parser = parse_relation)]
    #[arg(requires = "block", conflicts_with = "page")]
    relation: Option<RelationFile>,
    /// The fork: main, vm or init [default: main]
    #[arg(long, requires = "relation", conflicts_with = "page", value_parser = parse_fork)]
    fork: Option<Fork>,
    /// The block number
    #[arg(long, requires = "relation", conflicts_with = "page")]
    block: Option<u32>,
    /// The position as an LSN, such as 16/B374D848
    #[arg(long, conflicts_with = "position_or_time")]
    pub lsn: Option<Lsn>,
}

impl RelationArguments {
    pub fn get_page_id(&self) -> Option<PageId> {
        Some(self.relation?.with_fork(self.fork.unwrap_or_default()).get_page_id(self.block?))
    }
}

fn parse_relation(text: &str) -> Result<RelationFile, &'static str> {
    match RelationFile::parse_path(text) {
        Some((file, 0)) if file.fork == Fork::Main => Ok(file),
        _ => Err("expected the result of pg_relation_filepath, such as base/5/16384"),
    }
}

fn parse_fork(text: &str) -> Result<Fork, String> {
    match text.parse()? {
        Fork::FreeSpaceMap => Err("WAL does not maintain the free space map".to_owned()),
        fork => Ok(fork),
    }
}
