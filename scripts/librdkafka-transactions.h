// Included by librdkafka's rdkafka_fetcher.c; see install-librdkafka.
//
// With read_committed, only its marker decides a transaction's outcome, because a broker's list of
// aborted transactions may be incomplete (journal/bugs/WRONG-465-aborted-messages.md). A result is
// cut before the first batch whose marker has not been seen. If necessary, the next fetches scan
// ahead for that marker and deliver nothing. Then the partition continues at the cut.
// Threads: that of the partition's broker.
#include "crc32c.h"

static rd_ts_t rd_kafka_toppar_fetch_backoff(rd_kafka_broker_t*, rd_kafka_toppar_t*,
                                             rd_kafka_resp_err_t);

// Byte indexes in a record batch.
enum {
  kLengthIndex = 8,
  kLengthEndIndex = 12,
  kMagicIndex = 16,
  kChecksumIndex = 17,
  kAttributesIndex = 21,
  kLastOffsetDeltaIndex = 23,
  kProducerIdIndex = 43,
  kRecordCountIndex = 57,
  kRecordsIndex = 61
};

typedef struct {
  const uint8_t* bytes;
  size_t size;
  int is_version_2;
  int is_control;
  int is_transactional_data;
  int64_t first_offset;
  int64_t end_offset;
  int64_t producer_id;
} RecordBatch;

typedef struct {
  int64_t producer_id;
  int64_t first_offset;
  int64_t marker_offset;
  int is_listed;
} Transaction;

typedef struct {
  Transaction* entries;
  size_t count;
  size_t capacity;
} TransactionList;

// Invariant: a transactional batch from `fetch_offset` up to `scan_offset` is committed unless it
// belongs to an entry of `open` or `aborted`. This holds for one replica, since each compacts
// alone.
struct TransactionTracker {
  int32_t broker_id;
  int32_t fetch_version;
  int64_t fetch_offset;
  int64_t scan_offset;
  TransactionList open;  // At `scan_offset`; at most one for each producer.
  TransactionList aborted;
  int is_scanning;
  Transaction awaited;  // While `is_scanning`.
};
typedef struct TransactionTracker TransactionTracker;

void rd_kafka_destroy_transaction_tracker(rd_kafka_toppar_t* partition) {
  TransactionTracker* tracker = partition->rktp_transaction_tracker;
  if (!tracker) return;
  rd_free(tracker->open.entries);
  rd_free(tracker->aborted.entries);
  rd_free(tracker);
  partition->rktp_transaction_tracker = NULL;
}

// Returns NULL after a seek, or a change of the broker.
static TransactionTracker* find_tracker(rd_kafka_broker_t* broker, rd_kafka_toppar_t* partition) {
  const TransactionTracker* tracker = partition->rktp_transaction_tracker;
  const int64_t offset = partition->rktp_offsets.fetch_pos.offset;
  if (tracker && (tracker->broker_id != rd_kafka_broker_id(broker) ||
                  tracker->fetch_version != partition->rktp_fetch_version ||
                  offset < tracker->fetch_offset || offset > tracker->scan_offset)) {
    rd_kafka_destroy_transaction_tracker(partition);
  }
  return partition->rktp_transaction_tracker;
}

// Returns -1 unless the partition's next fetch is a scan.
static int64_t get_scan_offset(rd_kafka_broker_t* broker, rd_kafka_toppar_t* partition) {
  const TransactionTracker* tracker = find_tracker(broker, partition);
  return tracker && tracker->is_scanning ? tracker->scan_offset : -1;
}

static int64_t get_request_offset(rd_kafka_broker_t* broker, rd_kafka_toppar_t* partition) {
  const int64_t scan_offset = get_scan_offset(broker, partition);
  return scan_offset >= 0 ? scan_offset : partition->rktp_offsets.fetch_pos.offset;
}

// A scan neither decompresses nor queues its result, and fetch.max.bytes limits the response.
static int32_t get_request_bytes(rd_kafka_broker_t* broker, rd_kafka_toppar_t* partition) {
  const int32_t min_bytes = get_scan_offset(broker, partition) >= 0 ? 1 << 20 : 0;
  return RD_MAX(partition->rktp_fetch_msg_max_bytes, min_bytes);
}

typedef struct {
  int is_scan;
  int8_t isolation_level;
  int32_t max_wait_ms;
  int rotates_partitions;
} RequestPlan;

// A request has either only scans or none, because a queued message keeps its whole response in
// memory, and a scan needs read_uncommitted: its marker may lie behind another producer's open
// transaction. While both kinds of request are due, they alternate.
static RequestPlan plan_request(rd_kafka_broker_t* broker) {
  int has_scan = 0;
  int has_fetch = 0;
  broker->rkb_has_look_ahead = 0;
  rd_kafka_toppar_t* partition;
  CIRCLEQ_FOREACH(partition, &broker->rkb_active_toppars, rktp_activelink) {
    const TransactionTracker* tracker = find_tracker(broker, partition);
    has_scan |= tracker && tracker->is_scanning;
    has_fetch |= !tracker || !tracker->is_scanning;
    broker->rkb_has_look_ahead |=
        tracker && tracker->scan_offset > partition->rktp_offsets.fetch_pos.offset;
  }
  const int is_scan = has_scan && !(has_fetch && broker->rkb_is_last_request_scan);
  broker->rkb_is_last_request_scan = is_scan;
  const rd_kafka_conf_t* config = &broker->rkb_rk->rk_conf;
  return (RequestPlan){
      .is_scan = is_scan,
      .isolation_level = is_scan ? RD_KAFKA_READ_UNCOMMITTED : config->isolation_level,
      // A long poll of idle partitions would delay the next scan.
      .max_wait_ms = has_scan && !is_scan ? 0 : config->fetch_wait_max_ms,
      // Once for each pair of requests, so that every partition comes first in its kind.
      .rotates_partitions = !(is_scan && has_fetch)};
}

// For parse_fetched_batches in src/kafka/client/librdkafka_client.cc.
static void report_progress(rd_kafka_broker_t* broker, const rd_kafka_toppar_t* partition,
                            size_t size) {
  rd_rkb_dbg(broker, MSG, "FETCH", "[%" PRId32 "] scan size %zu", partition->rktp_partition, size);
}

// A partition that gets no bytes because others have filled the response has not stalled. This is
// reported only while the reconnection after a stall would discard a look-ahead.
static void report_displaced_result(rd_kafka_broker_t* broker, const rd_kafka_toppar_t* partition,
                                    const rd_kafka_buf_t* response, size_t size) {
  const size_t full_size = (size_t)broker->rkb_rk->rk_conf.fetch_max_bytes / 2;
  if (size == 0 && broker->rkb_has_look_ahead && response->rkbuf_totlen >= full_size)
    report_progress(broker, partition, 1);
}

static uint64_t read_big_endian(const uint8_t* bytes, size_t size) {
  uint64_t value = 0;
  for (size_t index = 0; index < size; ++index) value = value << 8 | bytes[index];
  return value;
}

// Returns false unless a complete batch starts at `index`.
static int read_batch(const uint8_t* bytes, size_t size, size_t index, RecordBatch* batch) {
  if (size - index <= kMagicIndex) return 0;
  bytes += index;
  *batch = (RecordBatch){.bytes = bytes,
                         .size = kLengthEndIndex + read_big_endian(bytes + kLengthIndex, 4),
                         .is_version_2 = bytes[kMagicIndex] >= 2,
                         .first_offset = (int64_t)read_big_endian(bytes, 8)};
  if (batch->size > size - index) return 0;
  uint64_t last_offset_delta = 0;
  if (batch->is_version_2 && batch->size >= kRecordsIndex) {
    // Compaction keeps a producer's last batch without its records, but not that batch's marker.
    const uint64_t attributes = read_big_endian(bytes + kRecordCountIndex, 4) == 0
                                    ? 0
                                    : read_big_endian(bytes + kAttributesIndex, 2);
    batch->is_control = (attributes & RD_KAFKA_MSGSET_V2_ATTR_CONTROL) != 0;
    batch->is_transactional_data =
        !batch->is_control && (attributes & RD_KAFKA_MSGSET_V2_ATTR_TRANSACTIONAL);
    batch->producer_id = (int64_t)read_big_endian(bytes + kProducerIdIndex, 8);
    last_offset_delta = read_big_endian(bytes + kLastOffsetDeltaIndex, 4);
  }
  batch->end_offset = (int64_t)((uint64_t)batch->first_offset + last_offset_delta + 1);
  return 1;
}

// The checksum of a batch of version 0 or 1 starts before its magic byte, and ends with the batch.
static int has_valid_checksum(const RecordBatch* batch) {
  if (!batch->is_version_2) {
    return batch->size > kMagicIndex &&
           read_big_endian(batch->bytes + kLengthEndIndex, 4) ==
               rd_crc32((const char*)batch->bytes + kMagicIndex, batch->size - kMagicIndex);
  }
  return batch->size >= kRecordsIndex &&
         read_big_endian(batch->bytes + kChecksumIndex, 4) ==
             rd_crc32c(0, batch->bytes + kAttributesIndex, batch->size - kAttributesIndex);
}

// Returns -1 for a key that is truncated or has an unknown version.
static int read_control_type(const RecordBatch* batch) {
  // The length, attributes (always 0), timestamp delta, offset delta and key length are varints.
  size_t index = kRecordsIndex;
  for (int remaining_count = 5; remaining_count > 0 && index < batch->size; ++index)
    remaining_count -= batch->bytes[index] < 0x80;
  if (batch->size - index < 4 || read_big_endian(batch->bytes + index, 2) != 0) return -1;
  return (int)read_big_endian(batch->bytes + index + 2, 2);
}

static void append_transaction(TransactionList* list, Transaction transaction) {
  if (list->count == list->capacity) {
    list->capacity = RD_MAX(2 * list->capacity, 4);
    list->entries = rd_realloc(list->entries, list->capacity * sizeof(Transaction));
  }
  list->entries[list->count++] = transaction;
}

static Transaction* find_open_transaction(const TransactionTracker* tracker, int64_t producer_id) {
  for (size_t index = 0; index < tracker->open.count; ++index) {
    if (tracker->open.entries[index].producer_id == producer_id)
      return &tracker->open.entries[index];
  }
  return NULL;
}

static void track_batch(TransactionTracker* tracker, const RecordBatch* batch) {
  tracker->scan_offset = batch->end_offset;
  if (!batch->is_control && !batch->is_transactional_data) return;
  Transaction* transaction = find_open_transaction(tracker, batch->producer_id);
  if (batch->is_transactional_data && !transaction)
    append_transaction(&tracker->open, (Transaction){batch->producer_id, batch->first_offset});
  if (!batch->is_control || !transaction) return;
  const int type = read_control_type(batch);
  if (type != RD_KAFKA_CTRL_MSG_ABORT && type != RD_KAFKA_CTRL_MSG_COMMIT) return;
  transaction->marker_offset = batch->first_offset;
  if (type == RD_KAFKA_CTRL_MSG_ABORT) append_transaction(&tracker->aborted, *transaction);
  if (batch->producer_id == tracker->awaited.producer_id) tracker->is_scanning = 0;
  *transaction = tracker->open.entries[--tracker->open.count];
}

// Returns the bytes before the first corrupt batch, or `size`.
static size_t track_batches(TransactionTracker* tracker, const uint8_t* bytes, size_t size) {
  RecordBatch batch;
  for (size_t index = 0; read_batch(bytes, size, index, &batch); index += batch.size) {
    // The checksum does not cover the offset, and a wrong one would hide a marker.
    RecordBatch next_batch;
    if (read_batch(bytes, size, index + batch.size, &next_batch) &&
        next_batch.first_offset < batch.end_offset) {
      return index;
    }
    if (batch.end_offset <= tracker->scan_offset) continue;
    if (!has_valid_checksum(&batch)) return index;
    track_batch(tracker, &batch);
  }
  return size;
}

static int has_transactional_data(const uint8_t* bytes, size_t size) {
  RecordBatch batch;
  for (size_t index = 0; read_batch(bytes, size, index, &batch); index += batch.size) {
    if (batch.is_transactional_data) return 1;
  }
  return 0;
}

// Overlapping transactions of one producer are equal.
static int compare_transactions(const void* left_entry, const void* right_entry) {
  const Transaction* left = left_entry;
  const Transaction* right = right_entry;
  if (left->producer_id != right->producer_id) return RD_CMP(left->producer_id, right->producer_id);
  return left->marker_offset < right->first_offset ? -1 : left->first_offset > right->marker_offset;
}

// Drops the aborted transactions that have been passed. Moves those that start below `end_offset`
// to the front, in order, and returns their count.
static size_t select_aborted_transactions(TransactionTracker* tracker, int64_t end_offset) {
  Transaction* entries = tracker->aborted.entries;
  size_t selected_count = 0;
  for (size_t index = 0; index < tracker->aborted.count;) {
    Transaction transaction = entries[index];
    if (transaction.marker_offset < tracker->fetch_offset) {
      entries[index] = entries[--tracker->aborted.count];
      continue;
    }
    if (transaction.first_offset < end_offset) {
      transaction.is_listed = 0;
      entries[index] = entries[selected_count];
      entries[selected_count++] = transaction;
    }
    ++index;
  }
  if (selected_count > 0) qsort(entries, selected_count, sizeof(Transaction), compare_transactions);
  return selected_count;
}

// Lists only transactions that have a batch in `bytes`: compaction may have removed another with
// its marker, and librdkafka would then skip the producer's next transaction.
static rd_kafka_aborted_txns_t* list_aborted_transactions(TransactionTracker* tracker,
                                                          const uint8_t* bytes, size_t size) {
  RecordBatch batch;
  int64_t end_offset = 0;
  for (size_t index = 0; read_batch(bytes, size, index, &batch); index += batch.size)
    end_offset = RD_MAX(end_offset, batch.end_offset);
  const size_t count = select_aborted_transactions(tracker, end_offset);
  if (count == 0) return NULL;
  rd_kafka_aborted_txns_t* list = rd_kafka_aborted_txns_new((int32_t)count);
  for (size_t index = 0; read_batch(bytes, size, index, &batch); index += batch.size) {
    if (!batch.is_transactional_data) continue;
    const Transaction key = {batch.producer_id, batch.first_offset, batch.first_offset};
    Transaction* transaction =
        bsearch(&key, tracker->aborted.entries, count, sizeof(Transaction), compare_transactions);
    if (!transaction || transaction->is_listed) continue;
    transaction->is_listed = 1;
    rd_kafka_aborted_txns_add(list, transaction->producer_id, transaction->first_offset);
  }
  rd_kafka_aborted_txns_sort(list);
  return list;
}

// Returns the bytes before the first batch of an open transaction, or `size`.
static size_t cut_at_open_transaction(TransactionTracker* tracker, const uint8_t* bytes,
                                      size_t size, int64_t stable_offset) {
  RecordBatch batch;
  for (size_t index = 0; read_batch(bytes, size, index, &batch); index += batch.size) {
    if (!batch.is_transactional_data) continue;
    const Transaction* transaction = find_open_transaction(tracker, batch.producer_id);
    if (!transaction || batch.first_offset < transaction->first_offset) continue;
    // After a late cut, the next result probably has the marker.
    tracker->is_scanning = batch.first_offset < stable_offset && index <= size / 2;
    tracker->awaited = (Transaction){batch.producer_id, batch.first_offset};
    return index;
  }
  return size;
}

static void report_result_error(rd_kafka_broker_t* broker,
                                const struct rd_kafka_toppar_ver* request, const char* cause,
                                int64_t offset) {
  rd_kafka_toppar_t* partition = request->rktp;
  rd_kafka_consumer_err(partition->rktp_fetchq, rd_kafka_broker_id(broker),
                        RD_KAFKA_RESP_ERR__BAD_MSG, request->version, NULL, partition, offset,
                        "%s at offset %" PRId64, cause, offset);
  rd_kafka_toppar_fetch_backoff(broker, partition, RD_KAFKA_RESP_ERR__BAD_MSG);
  rd_kafka_destroy_transaction_tracker(partition);
}

static const uint8_t* peek_result(const rd_kafka_buf_t* response, size_t size) {
  rd_slice_t slice = response->rkbuf_reader;
  // librdkafka receives each response into one segment, so only a truncated one gives NULL.
  return size > 0 ? rd_slice_ensure_contig(&slice, size) : NULL;
}

static const char kCorruptionCause[] = "wrong CRC32C or offset order in the batch";

// Handles the result of a scan. Returns false for an error that librdkafka has to handle.
static int handle_scan_result(rd_kafka_broker_t* broker, const struct rd_kafka_toppar_ver* request,
                              const rd_kafka_buf_t* response, size_t size, int16_t error,
                              int64_t high_watermark) {
  // The error is not about the partition's position. The next fetch tests that.
  if (error == RD_KAFKA_RESP_ERR_OFFSET_OUT_OF_RANGE) {
    rd_kafka_destroy_transaction_tracker(request->rktp);
    return 1;
  }
  if (error != RD_KAFKA_RESP_ERR_NO_ERROR) return 0;
  if (get_scan_offset(broker, request->rktp) != request->scan_offset) return 1;
  report_progress(broker, request->rktp, size);
  report_displaced_result(broker, request->rktp, response, size);
  TransactionTracker* tracker = request->rktp->rktp_transaction_tracker;
  const uint8_t* bytes = peek_result(response, size);
  const int is_corrupt = bytes && track_batches(tracker, bytes, size) < size;
  if (!tracker->is_scanning) return 1;
  if (is_corrupt) {
    report_result_error(broker, request, kCorruptionCause, tracker->scan_offset);
  } else if (tracker->scan_offset >= high_watermark) {
    report_result_error(broker, request, "no commit or abort marker follows the transaction",
                        tracker->awaited.first_offset);
  }
  return 1;
}

// Returns the bytes of a result that may be delivered, and replaces `aborted_list` for them.
static size_t resolve_transactions(rd_kafka_broker_t* broker,
                                   const struct rd_kafka_toppar_ver* request,
                                   const rd_kafka_buf_t* response, size_t size,
                                   int64_t stable_offset, rd_kafka_aborted_txns_t** aborted_list) {
  rd_kafka_toppar_t* partition = request->rktp;
  report_displaced_result(broker, partition, response, size);
  const uint8_t* bytes = peek_result(response, size);
  if (!bytes || broker->rkb_rk->rk_conf.isolation_level != RD_KAFKA_READ_COMMITTED) return size;
  TransactionTracker* tracker = find_tracker(broker, partition);
  if ((!tracker || tracker->open.count == 0) && !has_transactional_data(bytes, size)) return size;
  if (!tracker) {
    tracker = partition->rktp_transaction_tracker = rd_calloc(1, sizeof(TransactionTracker));
    tracker->broker_id = rd_kafka_broker_id(broker);
    tracker->fetch_version = partition->rktp_fetch_version;
    tracker->scan_offset = partition->rktp_offsets.fetch_pos.offset;
  }
  tracker->fetch_offset = partition->rktp_offsets.fetch_pos.offset;
  size = track_batches(tracker, bytes, size);
  if (size == 0) {
    report_result_error(broker, request, kCorruptionCause, tracker->scan_offset);
    return 0;
  }
  size = cut_at_open_transaction(tracker, bytes, size, stable_offset);
  if (*aborted_list) rd_kafka_aborted_txns_destroy(*aborted_list);
  *aborted_list = list_aborted_transactions(tracker, bytes, size);
  return size;
}
