#include "bench/driver/kafka_protocol.h"

#include <librdkafka/rdkafka.h>

#include <array>

#include "base/bytes.h"
#include "base/result.h"
#include "bench/driver/http_protocol.h"

namespace epochgraph::bench {
namespace {

constexpr std::int64_t kConfirmationTimeoutMs = 10'000;

class TopicProducer {
 public:
  TopicProducer(const std::string& brokers, const std::string& topic) {
    std::array<char, 512> error{};
    rd_kafka_conf_t* config = rd_kafka_conf_new();
    rd_kafka_conf_set(config, "bootstrap.servers", brokers.c_str(), nullptr, 0);
    rd_kafka_conf_set(config, "enable.idempotence", "true", nullptr, 0);
    handle_.reset(rd_kafka_new(RD_KAFKA_PRODUCER, config, error.data(), error.size()));
    if (handle_) topic_.reset(rd_kafka_topic_new(handle_.get(), topic.c_str(), nullptr));
    if (!topic_)
      throw_error(ErrorCode::kInvalidRequest, "cannot create a producer for topic {}: {}", topic,
                  error.data());
  }

  // Ignores a repeated batch: librdkafka retries by itself.
  void produce_batch(const EventBatch& batch) {
    if (batch.last_seq <= produced_seq_) return;
    produced_seq_ = batch.last_seq;
    // rd_kafka_produce_batch would wait for a full queue under the topic's lock, and deadlock.
    for (ByteReader reader(batch.body); !reader.is_at_end();) {
      const std::string_view value = reader.read_string();
      if (rd_kafka_produce(topic_.get(), 0, RD_KAFKA_MSG_F_COPY | RD_KAFKA_MSG_F_BLOCK,
                           const_cast<char*>(value.data()), value.size(), nullptr, 0,
                           nullptr) == 0) {
        continue;
      }
      throw_error(ErrorCode::kUnavailable, "cannot produce the batch that ends at seq {}: {}",
                  batch.last_seq, rd_kafka_err2str(rd_kafka_last_error()));
    }
  }

 private:
  std::unique_ptr<rd_kafka_t, decltype(&rd_kafka_destroy)> handle_{nullptr, rd_kafka_destroy};
  std::unique_ptr<rd_kafka_topic_t, decltype(&rd_kafka_topic_destroy)> topic_{
      nullptr, rd_kafka_topic_destroy};
  std::uint64_t produced_seq_ = 0;
};

class KafkaProtocol final : public Protocol {
 public:
  KafkaProtocol(std::shared_ptr<TopicProducer> producer, std::unique_ptr<Protocol> http)
      : producer_(std::move(producer)), http_(std::move(http)) {}

  void encode_handshake(std::string& output) override { http_->encode_handshake(output); }

  void encode_query(const QueryTemplate& query_template, const Query& query,
                    std::string& output) override {
    http_->encode_query(query_template, query, output);
  }

  void encode_events(const EventBatch& batch, std::string& output) override {
    producer_->produce_batch(batch);
    encode_query({.text = "RETURN 1"}, {.parameters = "{}", .min_position = batch.last_seq},
                 output);
  }

  std::size_t decode_reply(RequestKind kind, std::string_view input, Reply& reply) override {
    const std::size_t size = http_->decode_reply(
        kind == RequestKind::kEvents ? RequestKind::kQuery : kind, input, reply);
    reply.acknowledged_seq = reply.position;
    return size;
  }

 private:
  std::shared_ptr<TopicProducer> producer_;
  std::unique_ptr<Protocol> http_;
};

}  // namespace

ProtocolFactory make_kafka_protocol_factory(const std::string& brokers, RequestOptions options) {
  auto producer =
      std::make_shared<TopicProducer>(brokers, options.stream.substr(0, options.stream.find('/')));
  options.timeout_ms = kConfirmationTimeoutMs;
  options.max_staleness_ms = 0;
  return [producer,
          create_http_protocol = make_http_protocol_factory(options)](std::string_view authority) {
    return std::make_unique<KafkaProtocol>(producer, create_http_protocol(authority));
  };
}

}  // namespace epochgraph::bench
