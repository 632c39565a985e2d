//! The metadata record follows the log's fence.

use surgepage_protocol::WriterId;
use surgepage_protocol::control::log::OpenWriter;
use surgepage_protocol::control::metadata::{
    MAX_METADATA_VALUE_BYTES, MetadataRecord, MetadataSnapshot, MetadataState, SetMetadata,
};

use super::*;

fn open_exclusive_writer(replica: &mut Replica) -> Append {
    let request = WithHolder { request: OpenWriter { is_exclusive: true }, ..Default::default() };
    create_append(send_request(replica, Request::OpenWriter(request)))
}

fn create_request(writer: WriterId, sequence: u64, value: &str) -> SetMetadata {
    let state = MetadataState { value: value.to_owned(), ..MetadataState::default() };
    SetMetadata { writer, sequence, state, snapshots: None }
}

fn read_record(replica: &mut Replica) -> Option<Box<MetadataRecord>> {
    let reply = send_request(replica, Request::GetMetadata);
    let Ok(Response::Metadata(record)) = reply else { panic!("expected a record: {reply:?}") };
    record
}

#[test]
fn only_the_newest_request_of_the_exclusive_writer_changes_the_record() {
    let (mut replica, shared) = start_leader();
    let set_metadata =
        |replica: &mut Replica, request| send_request(replica, Request::SetMetadata(request));
    let is_fenced = |reply| matches!(reply, Err(ServiceError::Fenced { .. }));
    assert!(is_fenced(set_metadata(&mut replica, create_request(shared.writer, 1, "shared"))));
    let first = open_exclusive_writer(&mut replica).writer;
    let snapshots = vec![MetadataSnapshot { name: "snapshots/1".to_owned(), ..Default::default() }];
    let request =
        SetMetadata { snapshots: Some(snapshots.clone()), ..create_request(first, 1, "old") };
    for request in [request.clone(), create_request(first, 2, "new"), request] {
        set_metadata(&mut replica, request).unwrap();
    }
    open_exclusive_writer(&mut replica);
    assert!(is_fenced(set_metadata(&mut replica, create_request(first, 3, "late"))));
    let record = read_record(&mut replica).unwrap();
    assert_eq!((record.state.value.as_str(), &record.snapshots), ("new", &snapshots));
}

#[test]
fn batch_of_a_writer_that_has_not_set_the_record_removes_it() {
    let (mut replica, _) = start_leader();
    let first = open_exclusive_writer(&mut replica);
    send_request(&mut replica, Request::SetMetadata(create_request(first.writer, 1, ""))).unwrap();
    let mut state = replica.get_log().get_state().clone();
    for (writer, expects_record) in [(first.writer, true), (WriterId(first.writer.0 + 1), false)] {
        let (start, records) = (Position(0), &first.batch[..]);
        state.apply_batch(&crate::entry::Batch { writer, sequence: 1, start, records }, 0);
        assert_eq!(state.get_metadata().is_some(), expects_record);
    }
}

#[test]
fn oversized_value_and_invalid_names_are_refused() {
    let (mut replica, _) = start_leader();
    let writer = open_exclusive_writer(&mut replica).writer;
    let mut requests = vec![create_request(writer, 1, &"x".repeat(MAX_METADATA_VALUE_BYTES + 1))];
    for name in ["", "..", "/a", "a+b", &"a".repeat(201)] {
        let mut request = create_request(writer, 1, "");
        request.state.objects.push(name.to_owned());
        requests.push(request);
    }
    for request in requests {
        let reply = send_request(&mut replica, Request::SetMetadata(request));
        assert!(matches!(reply, Err(ServiceError::Invalid { .. })), "{reply:?}");
    }
    assert_eq!(read_record(&mut replica), None);
}
