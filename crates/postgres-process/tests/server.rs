//! Runs temporary servers.

use surgepage_postgres_process::{Installation, ProcessError, TemporaryServer};

#[test]
fn base_backup_holds_committed_rows_and_drop_removes_the_directory() -> Result<(), ProcessError> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let primary = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    primary.endpoint.run_sql("create table t as select 7 as a, 8 as b; vacuum t;")?;
    let error = primary.endpoint.run_sql("select * from missing").unwrap_err();
    assert!(error.to_string().contains("\"missing\" does not exist"), "{error}");

    let mut copy = primary.take_base_backup()?;
    copy.start()?;
    assert_eq!(copy.endpoint.run_sql("select * from t")?, "7|8");
    let data_directory = copy.data_directory.clone();
    drop(copy);
    assert!(!data_directory.exists());
    Ok(())
}
