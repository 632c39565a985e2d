//! The marker of a PostgreSQL database that was copied without WAL, and whose pages are absent.
//!
//! It is here because clients and page servers check it, and clients do not link the record formats.

use crate::{FileId, PageId};

impl FileId {
    /// Returns the page that exists while this file's absent pages are not merely unwritten, if the
    /// record format `format_name` has one.
    #[inline]
    pub fn find_absence_marker(self, format_name: &str) -> Option<PageId> {
        (format_name == "postgres").then(|| self.get_file_copy_marker())
    }

    /// With the record format `postgres`, returns the page that exists while the file's database and
    /// tablespace, its high 64 bits, are such a copy.
    pub const fn get_file_copy_marker(self) -> PageId {
        PageId { file: Self(self.0 >> 64 << 64), block: 0 }
    }

    /// Returns why the file's pages are absent while that marker exists.
    pub fn describe_absence(self) -> String {
        format!(
            "the pages of database {} in tablespace {} are not in the cluster, because STRATEGY \
             FILE_COPY or ALTER DATABASE SET TABLESPACE copied them without WAL",
            self.0 >> 96,
            (self.0 >> 64) as u32
        )
    }
}
