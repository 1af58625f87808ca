// Kafka's own admin client and producer, for brokers.py. Reads one JSON command per line, and
// answers each with one line: "ok" and a JSON result, or "error" and the exception.

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.*;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.*;
import org.apache.kafka.common.resource.*;
import org.apache.kafka.common.serialization.StringSerializer;

public class KafkaCommands {
  private final String brokers;
  private final Admin admin;
  private final Map<JsonNode, KafkaProducer<String, String>> producers = new HashMap<>();

  KafkaCommands(String brokers) {
    this.brokers = brokers;
    admin = Admin.create(Map.of("bootstrap.servers", brokers));
  }

  public static void main(String[] arguments) throws Exception {
    var commands = new KafkaCommands(arguments[0]);
    var mapper = new ObjectMapper();
    var input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      try {
        Object result = commands.runCommand(mapper.readTree(line));
        System.out.println("ok " + mapper.writeValueAsString(result));
      } catch (Exception error) {
        System.out.println("error " + mapper.writeValueAsString(error.toString()));
      }
    }
  }

  private Object runCommand(JsonNode command) throws Exception {
    String topic = command.path("topic").asText();
    switch (command.get("name").asText()) {
      case "create_topic" -> createTopic(topic, command);
      case "delete_topic" -> admin.deleteTopics(List.of(topic)).all().get();
      case "add_partitions" -> {
        var partitions = NewPartitions.increaseTo(command.get("total_count").asInt());
        admin.createPartitions(Map.of(topic, partitions)).all().get();
      }
      case "reassign_partitions" -> {
        var brokerIds = new ArrayList<Integer>();
        command.get("broker_ids").forEach(id -> brokerIds.add(id.asInt()));
        var replicas = Optional.of(new NewPartitionReassignment(brokerIds));
        var assignment = new HashMap<TopicPartition, Optional<NewPartitionReassignment>>();
        for (int index = 0; index < command.get("partition_count").asInt(); index++) {
          assignment.put(new TopicPartition(topic, index), replicas);
        }
        admin.alterPartitionReassignments(assignment).all().get();
      }
      case "delete_records" -> {
        var partition = new TopicPartition(topic, command.get("partition").asInt());
        var records = RecordsToDelete.beforeOffset(command.get("end_offset").asLong());
        admin.deleteRecords(Map.of(partition, records)).all().get();
      }
      case "allow_operation" -> {
        var operation = AclOperation.valueOf(command.get("operation").asText());
        var entry = new AccessControlEntry("User:*", "*", operation, AclPermissionType.ALLOW);
        var resource = new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL);
        admin.createAcls(List.of(new AclBinding(resource, entry))).all().get();
      }
      case "begin_transaction" -> getProducer(command).beginTransaction();
      case "commit_transaction" -> getProducer(command).commitTransaction();
      case "abort_transaction" -> getProducer(command).abortTransaction();
      case "close_producers" -> {
        producers.values().forEach(KafkaProducer::close);
        producers.clear();
      }
      case "describe_partitions" -> {
        return describePartitions(topic);
      }
      case "produce_records" -> {
        return produceRecords(topic, command);
      }
      default -> throw new IllegalArgumentException("unknown command " + command.get("name"));
    }
    return null;
  }

  private static Map<String, String> readConfig(JsonNode command) {
    var config = new HashMap<String, String>();
    for (var entry : command.get("config").properties()) {
      config.put(entry.getKey(), entry.getValue().asText());
    }
    return config;
  }

  private void createTopic(String topic, JsonNode command) throws Exception {
    var assignment = new HashMap<Integer, List<Integer>>();
    for (JsonNode replicas : command.get("assignment")) {
      var brokerIds = new ArrayList<Integer>();
      replicas.forEach(brokerId -> brokerIds.add(brokerId.asInt()));
      assignment.put(assignment.size(), brokerIds);
    }
    var request = new NewTopic(topic, assignment).configs(readConfig(command));
    admin.createTopics(List.of(request)).all().get();
  }

  private Object describePartitions(String topic) throws Exception {
    var description = admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic);
    var partitions = new ArrayList<Object>();
    for (var partition : description.partitions()) {
      int leaderId = partition.leader() == null ? -1 : partition.leader().id();
      partitions.add(
          Map.of(
              "topic_id", description.topicId().toString(),
              "leader_id", leaderId,
              "in_sync_count", partition.isr().size()));
    }
    return partitions;
  }

  private KafkaProducer<String, String> getProducer(JsonNode command) {
    return producers.computeIfAbsent(
        command.get("config"),
        key -> {
          var config = new HashMap<String, Object>(readConfig(command));
          config.put("bootstrap.servers", brokers);
          var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
          if (config.containsKey("transactional.id")) producer.initTransactions();
          return producer;
        });
  }

  // Returns the next offset of each partition that received a record.
  private Object produceRecords(String topic, JsonNode command) throws Exception {
    var producer = getProducer(command);
    var results = new ArrayList<Future<RecordMetadata>>();
    for (JsonNode record : command.get("records")) {
      Integer partition = record.has("partition") ? record.get("partition").asInt() : null;
      String key = record.path("key").textValue();
      String value = record.path("value").textValue();
      results.add(producer.send(new ProducerRecord<>(topic, partition, key, value)));
    }
    var nextOffsets = new TreeMap<Integer, Long>();
    for (var result : results) nextOffsets.put(result.get().partition(), result.get().offset() + 1);
    return nextOffsets;
  }
}
