//! The options that name a position, directly or by a time.

use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::Offset;
use surgepage_archive::Archive;
use surgepage_client::{Client, ClusterConfig, Position};
use surgepage_postgres_compute::{RestoredDatabase, TransactionHistory};

/// How far the clock of the machine that a time comes from may be ahead.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(5);

/// `--position`, `--at` and `--before-xid`.
#[derive(clap::Args)]
#[group(id = "position_or_time", multiple = false)]
pub struct PositionArguments {
    /// The log position, in decimal or as an LSN such as 16/B374D848
    #[arg(long)]
    position: Option<Position>,
    /// A time with its UTC offset, such as '2027-01-31 22:15:00+01', instead of a position
    #[arg(long = "at", value_name = "TIME", value_parser = parse_time)]
    time: Option<SystemTime>,
    /// With PostgreSQL, the position just before this transaction's commit
    #[arg(long, value_name = "XID")]
    before_xid: Option<u64>,
}

impl PositionArguments {
    /// Returns `--position`.
    pub fn get_position(&self) -> Option<Position> {
        self.position
    }

    /// Returns `--at` or `--before-xid` as text that is equal for equal values.
    pub fn format_request(&self) -> Option<String> {
        let time = self.time.and_then(|time| Timestamp::try_from(time).ok());
        let time_text = time.map(|time| format!("--at {time}"));
        time_text.or(self.before_xid.map(|xid| format!("--before-xid {xid}")))
    }

    /// Returns the position that the options name, if they do.
    pub async fn find_position(&self, config: &ClusterConfig) -> anyhow::Result<Option<Position>> {
        Ok(resolve_position(config, self.time, self.before_xid).await?.or(self.position))
    }
}

/// Returns the position of `--at` or `--before-xid`, if one is given.
pub async fn resolve_position(
    config: &ClusterConfig,
    time: Option<SystemTime>,
    before_xid: Option<u64>,
) -> anyhow::Result<Option<Position>> {
    if let Some(time) = time
        && let Ok(remaining_time) = time.duration_since(SystemTime::now())
    {
        let time = Timestamp::try_from(time)?;
        ensure!(remaining_time <= MAX_CLOCK_DIFFERENCE, "the time {time} is in the future");
        tokio::time::sleep(remaining_time).await;
    }
    Ok(Some(match (time, before_xid) {
        // The WAL has no epoch, which `pg_current_xact_id` includes.
        (_, Some(xid)) => {
            TransactionHistory::open(config).await?.find_position_before_xid(xid as u32).await?
        }
        (Some(time), _) if config.record_format == "postgres" => {
            TransactionHistory::open(config).await?.find_position_at(time).await?
        }
        (Some(time), _) => find_position_at(config, time).await?,
        (None, None) => return Ok(None),
    }))
}

/// Parses a time with a UTC offset, as in RFC 3339 or as psql prints it.
pub fn parse_time(text: &str) -> anyhow::Result<SystemTime> {
    let time: Timestamp = text.trim().parse().map_err(|error| {
        anyhow::anyhow!(
            "expected a time with its UTC offset, such as '2027-01-31 22:15:00+01': {error}"
        )
    })?;
    Ok(time.try_into()?)
}

/// Like [`parse_time`], but a time without an offset is in UTC.
pub fn parse_time_or_utc(text: &str) -> anyhow::Result<SystemTime> {
    parse_time(text).or_else(|error| {
        Ok(Offset::UTC.to_timestamp(text.parse::<DateTime>().or(Err(error))?)?.try_into()?)
    })
}

/// Returns the newest position that was archived by `time`.
pub async fn find_position_at(
    config: &ClusterConfig,
    time: SystemTime,
) -> anyhow::Result<Position> {
    let archive = Archive::open_read_only(config).await?;
    let position = archive.find_position_at(time).await?.with_context(|| {
        let time = Timestamp::try_from(time).unwrap_or_default();
        format!("the archive holds no log from before {time}")
    })?;
    archive.check_no_gap_after(position, time).await?;
    // It also works without certificates, and with the cluster gone.
    if position == archive.find_last_segment_end().await?
        && let Ok(client) = Client::new(config)
    {
        client.follow_epochs();
        check_uploads(&client, position).await?;
    }
    Ok(RestoredDatabase::find_newest_position(config, position).await?)
}

/// Fails if a replica cannot upload its log after `archived`. The archive cannot record that yet.
async fn check_uploads(client: &Client, archived: Position) -> anyhow::Result<()> {
    let replicas = client.get_cluster_status().await.log_replicas;
    for replica in replicas.into_iter().filter_map(|node| node.status) {
        if let Some(error) = replica.archive.and_then(|archive| archive.error)
            && replica.saved > archived
        {
            bail!(
                "the position at that time is unknown, because uploads are failing after position \
                 {archived}: {error}"
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_parse_as_psql_prints_them_and_need_an_offset() {
        let expected = humantime::parse_rfc3339("2027-01-31T21:15:00.25Z").unwrap();
        for text in [
            "2027-01-31 22:15:00.25+01",
            " 2027-02-01 02:45:00.250000+05:30\n",
            "2027-01-31 13:15:00.25-08",
            "2027-01-31T21:15:00.25Z",
        ] {
            assert_eq!(parse_time(text).unwrap(), expected, "{text}");
            assert_eq!(parse_time_or_utc(text).unwrap(), expected, "{text}");
        }
        assert!(parse_time("2027-01-31 21:15:00.25").is_err());
        assert_eq!(parse_time_or_utc("2027-01-31 21:15:00.25").unwrap(), expected);
    }

    #[test]
    fn positions_parse_in_decimal_and_as_lsns() {
        assert_eq!("16/B374D848".parse(), Ok(Position(0x16_b374_d848)));
        assert_eq!("16".parse(), Ok(Position(16)));
        assert!("1/100000000".parse::<Position>().is_err());
    }
}
