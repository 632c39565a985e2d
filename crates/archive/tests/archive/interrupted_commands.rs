//! Interrupts each branch and restore command at each of its writes, and runs every command next.
//! The interrupted write is lost, or arrives later. An interruption at a read leaves the same objects
//! as one at the next write.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use futures_util::future::maybe_done;
use surgepage_archive::{Archive, ArchiveError};
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::page_interval::PageContent;
use uuid::Uuid;

use self::Command::*;
use crate::fixture::{Fixture, SHARD_COUNT, build_config};
use crate::mock_store::{MockStore, Objects, WriteRequest};
use crate::page_reader::{build_run, create_reader};
use crate::pages::expire_log;

/// The record counts at the start of the child and the grandchild, and after the child's writes.
const START_COUNT: usize = 10;
const WRITTEN_COUNT: usize = 14;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    CreateBranch,
    /// `restore --no-wait`.
    LinkRestore,
    Restore,
    Detach,
    Delete,
    DeleteListed,
    CreateGrandchild,
    /// The child's nodes start if they can, take writes and index them.
    StartNodes,
    ExpireParent,
}

/// Each command that follows an interruption, with the archive that is not mounted for it.
const FOLLOWING_COMMANDS: [(Command, Option<&str>); 13] = [
    (CreateBranch, None),
    (LinkRestore, None),
    (Restore, None),
    (Detach, None),
    (Delete, None),
    (DeleteListed, None),
    (CreateGrandchild, None),
    (StartNodes, None),
    (ExpireParent, None),
    (DeleteListed, Some("child/")),
    (Delete, Some("parent/")),
    (Detach, Some("parent/")),
    (CreateGrandchild, Some("parent/")),
];

/// What the clusters have confirmed.
#[derive(Clone, Default)]
struct Model {
    /// The seed of the writes of each archive that the child has had.
    seeds: HashMap<Uuid, usize>,
    /// The child's archive, if it has taken writes that nobody has asked to delete.
    needed_child: Option<Uuid>,
    has_grandchild: bool,
}

struct World {
    store: MockStore,
    parent: Fixture,
    child: ClusterConfig,
    grandchild: ClusterConfig,
}

impl World {
    async fn create() -> Result<Self> {
        let store = MockStore::start().await?;
        let parent = Fixture::create_with(|_| store.build_config("parent")).await?;
        parent.upload_log(0..30, 10).await?;
        for indexes in [2..4, 20..30] {
            parent.write_snapshot(0..SHARD_COUNT, indexes).await?;
        }
        let [child, grandchild] = ["child", "grandchild"].map(|name| ClusterConfig {
            shard_count: 1,
            ..build_config(store.build_config(name), parent.get_position(START_COUNT))
        });
        Ok(Self { store, parent, child, grandchild })
    }

    async fn run_command(&self, command: Command, model: &mut Model) -> Result<()> {
        let (open_parent, options) =
            (|| Archive::open(&self.parent.config), self.parent.build_options());
        match command {
            CreateBranch => open_parent().await?.create_branch(&self.child).await?,
            LinkRestore | Restore => {
                let archive = open_parent().await?.claim_restore(&self.child, None).await?;
                let _ = archive.pin_source().await;
                archive.link_source().await?;
                if command == Restore {
                    archive.complete_restore(options).await?;
                }
            }
            Detach => drop(Archive::open(&self.child).await?.detach_branch(options).await?),
            Delete => {
                model.needed_child = None;
                Archive::delete_branch(&self.child).await?
            }
            DeleteListed => {
                let parent = open_parent().await?;
                for pin in parent.list_branches().await? {
                    if pin.details.as_ref().is_some_and(|details| !details.is_restore) {
                        model.needed_child = None;
                    }
                    parent.delete_listed_branch(&pin, false).await?;
                }
            }
            CreateGrandchild => {
                Archive::open(&self.child).await?.create_branch(&self.grandchild).await?;
                model.has_grandchild = true;
            }
            StartNodes => self.start_nodes(model).await?,
            ExpireParent => expire_log(&open_parent().await?, Position::MAX).await?,
        }
        Ok(())
    }

    async fn start_nodes(&self, model: &mut Model) -> Result<()> {
        let seed = model.seeds.len() + 1;
        let child = self.parent.open_descendant(&self.child, START_COUNT, seed).await?;
        let id = child.archive.get_id();
        ensure!(!model.seeds.contains_key(&id), "the nodes have taken their writes");
        child.archive.claim_verified_ownership(&Lineage::default(), Position(0)).await?;
        ensure!(child.archive.find_unpinned_source().await?.is_none(), "the log takes no record");
        child.upload_log(START_COUNT..WRITTEN_COUNT, 10).await?;
        build_run(&child, START_COUNT..WRITTEN_COUNT).await?;
        model.seeds.insert(id, seed);
        model.needed_child = Some(id);
        Ok(())
    }

    /// Checks that the cluster `config` reads its own history. It returns its archive's id, if nodes
    /// can open that.
    async fn check_cluster(&self, config: &ClusterConfig, model: &Model) -> Result<Option<Uuid>> {
        let Ok(archive) = Archive::open(config).await else { return Ok(None) };
        let seed = model.seeds.get(&archive.get_id()).copied();
        let record_count = if seed.is_some() { WRITTEN_COUNT } else { START_COUNT };
        let fixture = self.parent.open_descendant(config, START_COUNT, seed.unwrap_or(0)).await?;
        let (reader, position) = (create_reader(&archive), fixture.get_position(record_count));
        for (page_id, image) in fixture.compute_pages(record_count) {
            match reader.read_page(page_id, position, &[]).await {
                // A restore without a pin has taken no write, and its source may have expired.
                Err(_) if seed.is_none() && archive.find_unpinned_source().await?.is_some() => {
                    break;
                }
                // A branch of an unpinned restore cannot exist, so every other cluster has its pages.
                result => ensure!(result? == PageContent::Image(image), "page {page_id} is wrong"),
            }
        }
        Ok(Some(archive.get_id()))
    }

    async fn find_child_id(&self) -> Result<Option<Uuid>, ArchiveError> {
        Ok(Archive::find_unlinked(&self.child).await?.map(|archive| archive.get_id()))
    }

    /// Continues after an interruption. `late_write` arrives once the nodes have taken writes.
    async fn run_scenario(
        &self,
        mut model: Model,
        (command, unmounted_prefix): (Command, Option<&str>),
        late_write: Option<WriteRequest>,
    ) -> Result<()> {
        let first_child_id = self.find_child_id().await?;
        self.store.lock_state().unmounted_prefix = unmounted_prefix.map(str::to_owned);
        let _ = self.run_command(command, &mut model).await;
        self.store.lock_state().unmounted_prefix = None;
        let _ = self.run_command(StartNodes, &mut model).await;
        if let Some(write) = late_write {
            // A deletion that hits the identity, or an object of a later archive, is a lost object.
            let loses_object = write.body.is_none()
                && write.key.starts_with("child/")
                && (write.key == "child/identity" || self.find_child_id().await? != first_child_id);
            let changes_link = write.key == "child/source-linked";
            if !loses_object && self.store.lock_state().apply_write(write) && changes_link {
                // The error of an unlinked archive asks for this repetition.
                let _ = self.run_command(CreateBranch, &mut model).await;
                let _ = self.run_command(LinkRestore, &mut model).await;
            }
        }
        self.run_command(ExpireParent, &mut model).await?;
        let child_id = self.check_cluster(&self.child, &model).await.context("in the child")?;
        ensure!(model.needed_child.is_none_or(|id| child_id == Some(id)), "the child is lost");
        let grandchild_id =
            self.check_cluster(&self.grandchild, &model).await.context("in the grandchild")?;
        ensure!(grandchild_id.is_some() || !model.has_grandchild, "the grandchild is lost");
        Ok(())
    }

    fn reset_objects(&self, objects: &Objects) {
        self.store.lock_state().objects = objects.clone();
    }
}

/// Runs `setup`, and then each scenario of an interrupted `command`.
async fn check_interruptions(setup: &[Command], command: Command) -> Result<()> {
    let (world, mut initial_model) = (World::create().await?, Model::default());
    for &setup_command in setup {
        world.run_command(setup_command, &mut initial_model).await?;
    }
    let initial_objects = world.store.lock_state().objects.clone();
    for write_index in 0.. {
        world.reset_objects(&initial_objects);
        let mut model = initial_model.clone();
        let run_command = Box::pin(world.run_command(command, &mut model));
        let Some(write) = world.store.interrupt_command(write_index, run_command).await? else {
            ensure!(write_index > 0, "{command:?} writes nothing");
            break;
        };
        let objects = world.store.lock_state().objects.clone();
        let context = format!("interrupted at write {write_index}, of {}", write.key);
        world.run_command(command, &mut model.clone()).await.context(context.clone())?;
        let pin_count = Archive::open(&world.parent.config).await?.list_branches().await?.len();
        let keeps_pin = matches!(command, CreateBranch | CreateGrandchild | ExpireParent);
        ensure!(
            pin_count == usize::from(keeps_pin),
            "{context}, a repetition leaves {pin_count} pins"
        );
        if command == Delete {
            ensure!(world.store.list_keys("child/").is_empty(), "{context}, objects remain");
        }
        for following in FOLLOWING_COMMANDS {
            for late_write in [None, Some(write.clone())] {
                world.reset_objects(&objects);
                let context =
                    format!("{context} (late: {}), then {following:?}", late_write.is_some());
                Box::pin(world.run_scenario(model.clone(), following, late_write))
                    .await
                    .context(context)?;
            }
        }
    }
    Ok(())
}

/// Pauses the detachment and then the deletion after each of their writes. The detachment resumes first.
#[tokio::test]
async fn concurrent_deletion_never_removes_a_detached_cluster() -> Result<()> {
    let (world, mut model) = (World::create().await?, Model::default());
    for command in [CreateBranch, StartNodes] {
        world.run_command(command, &mut model).await?;
    }
    let initial_objects = world.store.lock_state().objects.clone();
    for detach_write_count in 1.. {
        for delete_write_count in 1.. {
            world.reset_objects(&initial_objects);
            let (mut detach_model, mut delete_model) = (model.clone(), model.clone());
            let mut detach = Box::pin(maybe_done(world.run_command(Detach, &mut detach_model)));
            let mut delete = Box::pin(maybe_done(world.run_command(Delete, &mut delete_model)));
            if world.store.advance_command(detach_write_count, &mut detach).await {
                return detach.as_mut().take_output().unwrap();
            }
            let has_finished = world.store.advance_command(delete_write_count, &mut delete).await;
            detach.as_mut().await;
            delete.as_mut().await;
            let results = [detach, delete].map(|mut run| run.as_mut().take_output().unwrap());
            let context = format!("{detach_write_count}, {delete_write_count} writes: {results:?}");
            let child_id = world.check_cluster(&world.child, &model).await?;
            ensure!(results[0].is_err() || results[1].is_err(), "{context}");
            ensure!(results[1].is_ok() == child_id.is_none(), "{context}");
            if has_finished {
                break;
            }
        }
    }
    unreachable!("the detachment has a finite number of writes")
}

/// Pauses a detachment after each of its writes, and a deletion inside each. The detachment resumes,
/// and `commands` run before the deletion does. What any of them has confirmed must outlast the deletion.
async fn check_paused_deletion(commands: &[Command]) -> Result<()> {
    let (world, mut initial_model) = (World::create().await?, Model::default());
    for command in [CreateBranch, StartNodes] {
        world.run_command(command, &mut initial_model).await?;
    }
    let initial_objects = world.store.lock_state().objects.clone();
    for detach_write_count in 1.. {
        for delete_write_count in 0.. {
            world.reset_objects(&initial_objects);
            let [mut model, mut detach_model, mut delete_model] =
                std::array::from_fn(|_| initial_model.clone());
            let mut detach = Box::pin(maybe_done(world.run_command(Detach, &mut detach_model)));
            let mut delete = Box::pin(maybe_done(world.run_command(Delete, &mut delete_model)));
            if world.store.advance_command(detach_write_count, &mut detach).await {
                return Ok(());
            }
            let has_finished = world.store.advance_command(delete_write_count, &mut delete).await;
            let held_write = world.store.hold_next_write(&mut delete).await;
            detach.as_mut().await;
            let mut is_detached = detach.as_mut().take_output().unwrap().is_ok();
            let first_child_id = initial_model.needed_child;
            for &command in commands {
                if world.find_child_id().await? == first_child_id {
                    let result = Box::pin(world.run_command(command, &mut model)).await;
                    is_detached |= command == Detach && result.is_ok();
                }
            }
            drop(held_write);
            delete.as_mut().await;
            let context = format!("paused after {detach_write_count}, {delete_write_count} writes");
            if is_detached || model.has_grandchild {
                world.run_command(ExpireParent, &mut model).await?;
                let child_id = world.check_cluster(&world.child, &model).await?;
                ensure!(child_id == first_child_id, "{context}, the child is lost");
            }
            if has_finished {
                break;
            }
        }
    }
    unreachable!("the detachment has a finite number of writes")
}

#[tokio::test]
async fn paused_deletion_never_removes_a_cluster_that_is_detached_meanwhile() -> Result<()> {
    check_paused_deletion(&[Delete, Detach]).await
}

#[tokio::test]
async fn paused_deletion_never_removes_a_branch_that_is_linked_and_used_meanwhile() -> Result<()> {
    check_paused_deletion(&[CreateBranch, CreateGrandchild, Detach]).await
}

#[tokio::test]
async fn interrupted_creation() -> Result<()> {
    check_interruptions(&[], CreateBranch).await
}

#[tokio::test]
async fn interrupted_creation_after_a_deletion() -> Result<()> {
    check_interruptions(&[CreateBranch, StartNodes, DeleteListed], CreateBranch).await
}

#[tokio::test]
async fn interrupted_creation_of_a_grandchild() -> Result<()> {
    check_interruptions(&[CreateBranch, StartNodes], CreateGrandchild).await
}

#[tokio::test]
async fn interrupted_creation_of_a_branch_of_a_restore() -> Result<()> {
    check_interruptions(&[LinkRestore], CreateGrandchild).await
}

#[tokio::test]
async fn interrupted_detachment() -> Result<()> {
    check_interruptions(&[CreateBranch, StartNodes], Detach).await
}

#[tokio::test]
async fn interrupted_deletion() -> Result<()> {
    check_interruptions(&[CreateBranch, StartNodes], Delete).await
}

#[tokio::test]
async fn interrupted_deletion_by_id() -> Result<()> {
    check_interruptions(&[CreateBranch, StartNodes], DeleteListed).await
}

#[tokio::test]
async fn interrupted_deletion_of_an_unused_branch() -> Result<()> {
    check_interruptions(&[CreateBranch], DeleteListed).await
}

#[tokio::test]
async fn interrupted_restore() -> Result<()> {
    check_interruptions(&[], Restore).await
}

#[tokio::test]
async fn interrupted_cancellation_of_a_restore() -> Result<()> {
    check_interruptions(&[LinkRestore], DeleteListed).await
}

#[tokio::test]
async fn interrupted_retention() -> Result<()> {
    check_interruptions(&[CreateBranch, StartNodes], ExpireParent).await
}
