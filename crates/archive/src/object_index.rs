//! The names of the named objects that a restore copies, so that it need not trust a listing.
//!
//! Each change is the next generation, which the store lets only one writer create. A name is added
//! after its object is written, and removed before its object is deleted.

use std::collections::BTreeSet;

use object_store::PutMode;
use object_store::path::Path;

use crate::archive::parse_name_fields;
use crate::{Archive, ArchiveError};

const INDEX_DIRECTORY: &str = "object-index";

/// Holds the number of a recent generation, which a listing may omit.
const HEAD_PATH: &str = "object-index/head";

fn build_generation_path(generation: u64) -> Path {
    format!("{INDEX_DIRECTORY}/{generation:016x}").into()
}

impl Archive {
    /// Returns whether `name` is outside the record format's directory, which its engine restores.
    pub(crate) fn is_copied_by_restore(&self, name: &str) -> bool {
        name.split_once('/').is_none_or(|(directory, _)| directory != self.identity.record_format)
    }

    /// Copies the named objects to `target`. It fails if an indexed object is missing, or if the
    /// index may be incomplete.
    pub(crate) async fn copy_objects(&self, target: &Self) -> Result<(), ArchiveError> {
        let mut names = BTreeSet::from_iter(self.list_objects("").await?);
        let (generation, indexed_names) = self.read_object_index().await?;
        names.extend(indexed_names.iter().cloned());
        // Under a complete index, an object without an entry is from an unfinished write or deletion.
        let accepts_unindexed = self.config.accept_unverified_snapshots
            || (self.identity.indexes_objects && generation > 0);
        for name in names.iter().filter(|name| self.is_copied_by_restore(name)) {
            match self.get_object(name).await? {
                Some(_) if !accepts_unindexed && !indexed_names.contains(name) => {
                    return Err(ArchiveError::UnindexedObject { name: name.clone() });
                }
                Some(contents) => target.put_object(name, contents).await?,
                None if self.read_object_index().await?.1.contains(name) => {
                    return Err(ArchiveError::Invalid(format!(
                        "the archive object objects/{name} is missing; put it back, or delete \
                         {INDEX_DIRECTORY}/ and set accept_unverified_snapshots = true in [archive] \
                         to restore without it"
                    )));
                }
                // A running source has deleted it.
                None => {}
            }
        }
        Ok(())
    }

    /// Adds `name` to the index, or removes it.
    pub(crate) async fn update_object_index(
        &self,
        name: &str,
        is_present: bool,
    ) -> Result<(), ArchiveError> {
        // A write proves nothing, since its generation may have been superseded and deleted.
        let generation = loop {
            let (generation, mut names) = self.read_object_index().await?;
            let has_changed =
                if is_present { names.insert(name.to_owned()) } else { names.remove(name) };
            if !has_changed {
                break generation;
            }
            self.write_json(&build_generation_path(generation + 1), &names, PutMode::Create)
                .await?;
        };
        if generation <= self.read_index_head().await? {
            return Ok(());
        }
        // Another writer's generation is visible before it is durable.
        self.backend.sync_directory(&INDEX_DIRECTORY.into()).await?;
        self.write_json(&HEAD_PATH.into(), &generation, PutMode::Overwrite).await?;
        let superseded = self.list_index_generations().await?.into_iter();
        let superseded = superseded.filter(|other| *other < generation);
        self.delete_all(superseded.map(build_generation_path).collect()).await
    }

    /// Returns the newest generation, or 0, and its names.
    async fn read_object_index(&self) -> Result<(u64, BTreeSet<String>), ArchiveError> {
        let mut missing_generation = 0;
        loop {
            let (head, generations) =
                tokio::try_join!(self.read_index_head(), self.list_index_generations())?;
            let mut generation = generations.into_iter().fold(head, u64::max);
            while self
                .backend
                .find_metadata(&build_generation_path(generation + 1))
                .await?
                .is_some()
            {
                generation += 1;
            }
            if generation == 0 && missing_generation == 0 {
                return Ok(Default::default());
            }
            if generation <= missing_generation {
                let object = build_generation_path(missing_generation).to_string();
                return Err(ArchiveError::Missing { object });
            }
            match self.find_json(&build_generation_path(generation)).await? {
                Some(names) => return Ok((generation, names)),
                // A writer may have superseded it.
                None => missing_generation = generation,
            }
        }
    }

    async fn read_index_head(&self) -> Result<u64, ArchiveError> {
        match self.find_json(&HEAD_PATH.into()).await {
            // Its existence still proves that there is a generation.
            Err(error) if error.is_damage() => Ok(1),
            result => Ok(result?.unwrap_or(0)),
        }
    }

    async fn list_index_generations(&self) -> Result<Vec<u64>, ArchiveError> {
        let objects = self.list_directory(&INDEX_DIRECTORY.into()).await?;
        let fields = objects.iter().filter_map(|object| parse_name_fields(&object.location));
        Ok(fields.map(|[generation]| generation).collect())
    }
}
