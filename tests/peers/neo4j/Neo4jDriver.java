// Usage: java Neo4jDriver.java DATABASE_DIRECTORY
// Runs an embedded Neo4j that opens no socket. Each input line is a Request in JSON, and is
// answered by {"error"}, or by {"columns", "rows"} in the format of epochgraph's HTTP API.
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Paths;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAmount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.neo4j.configuration.GraphDatabaseInternalSettings;
import org.neo4j.configuration.GraphDatabaseSettings;
import org.neo4j.dbms.api.DatabaseManagementService;
import org.neo4j.dbms.api.DatabaseManagementServiceBuilder;
import org.neo4j.graphdb.Entity;
import org.neo4j.graphdb.GraphDatabaseService;
import org.neo4j.graphdb.Node;
import org.neo4j.graphdb.QueryExecutionException;
import org.neo4j.graphdb.Relationship;
import org.neo4j.graphdb.Result;
import org.neo4j.graphdb.Transaction;

public class Neo4jDriver {
  public static void main(String[] arguments) throws Exception {
    DatabaseManagementService service = startDatabase(arguments[0]);
    GraphDatabaseService database = service.database(GraphDatabaseSettings.DEFAULT_DATABASE_NAME);
    ObjectMapper mapper = new ObjectMapper().enable(DeserializationFeature.USE_LONG_FOR_INTS);
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      Object reply = runRequest(database, mapper.readValue(line, Request.class));
      System.out.write(mapper.writeValueAsBytes(reply));
      System.out.println();
    }
    service.shutdown();
  }

  public record Request(String query, Map<String, Object> params, long timeout_ms) {}

  static DatabaseManagementService startDatabase(String directory) {
    return new DatabaseManagementServiceBuilder(Paths.get(directory))
        .setConfig(GraphDatabaseSettings.udc_enabled, false) // Usage reports.
        .setConfig(GraphDatabaseSettings.preallocate_logical_logs, false)
        .setConfig(GraphDatabaseSettings.keep_logical_logs, "false")
        .setConfig(GraphDatabaseSettings.transaction_monitor_check_interval, Duration.ofMillis(100))
        // Planning dominates the time, so a plan is reused for other graphs and parameters.
        .setConfig(GraphDatabaseSettings.cypher_min_replan_interval, Duration.ofHours(1))
        .setConfig(GraphDatabaseInternalSettings.cypher_size_hint_parameters, false)
        .build();
  }

  static Object runRequest(GraphDatabaseService database, Request request) {
    try (Transaction transaction = database.beginTx(request.timeout_ms, TimeUnit.MILLISECONDS)) {
      Result result = transaction.execute(request.query, request.params);
      List<String> columns = result.columns();
      List<Object> rows = new ArrayList<>();
      result.forEachRemaining(
          row -> rows.add(convertValue(columns.stream().map(row::get).toList())));
      transaction.commit();
      return Map.of("columns", columns, "rows", rows);
    } catch (QueryExecutionException exception) {
      return Map.of("error", exception.getStatusCode() + ": " + exception.getMessage());
    } catch (RuntimeException | StackOverflowError exception) {
      return Map.of("error", exception.toString());
    }
  }

  static Object convertValue(Object value) {
    if (value instanceof Entity entity) return convertEntity(entity);
    if (value instanceof ZonedDateTime time) return TIME_FORMAT.format(time);
    if (value instanceof TemporalAmount) return value.toString();
    if (value instanceof Iterable<?> elements) { // Also a path.
      List<Object> list = new ArrayList<>();
      elements.forEach(element -> list.add(convertValue(element)));
      return list;
    }
    if (value instanceof Map<?, ?> entries) {
      Map<Object, Object> map = new HashMap<>();
      entries.forEach((key, element) -> map.put(key, convertValue(element)));
      return map;
    }
    return value;
  }

  static Object convertEntity(Entity entity) {
    Map<String, Object> properties = new HashMap<>(entity.getAllProperties());
    Map<String, Object> fields = new HashMap<>();
    fields.put("id", properties.remove("id"));
    fields.put("props", convertValue(properties));
    if (entity instanceof Relationship edge) {
      fields.put("type", edge.getType().name());
      fields.put("from", getNodeKey(edge.getStartNode()));
      fields.put("to", getNodeKey(edge.getEndNode()));
    } else {
      fields.putAll(getNodeKey((Node) entity));
    }
    return fields;
  }

  static Map<String, Object> getNodeKey(Node node) {
    return Map.of("label", node.getLabels().iterator().next().name(), "id", node.getProperty("id"));
  }

  static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);
}
