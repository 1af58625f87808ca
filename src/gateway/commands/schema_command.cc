#include "gateway/commands/schema_command.h"

#include "gateway/commands/command_runner.h"
#include "gateway/scorer/query_set_checks.h"
#include "gateway/view/epoch_timeline.h"

namespace epochgraph {
namespace {

// The consent to a loss of data holds only for the schema that the client has seen.
Status check_loss_is_conditional(const Gateway& gateway, const ClientCommand& client) {
  const Epoch epoch = gateway.get_timeline().get_newest_epoch();
  if (!client.has_epoch()) {
    return Error{ErrorCode::kInvalidSchema,
                 fmt::format("the change deletes data, so it also requires command_epoch={}, the "
                             "epoch of GET /v1/epoch; `epochgraph schema` sends it",
                             epoch),
                 {{"command_epoch", static_cast<std::int64_t>(epoch.value)}}};
  }
  const CatalogPtr catalog = gateway.get_catalog();
  if (catalog->version <= client.identity.epoch) return {};
  // A gateway of an earlier release records no command, and the epoch may precede the upgrade.
  const TimelineEntry* entry = gateway.get_timeline().find_entry_from(client.identity.epoch);
  if (entry == nullptr || entry->catalog->version > client.identity.epoch ||
      entry->catalog->schema != catalog->schema) {
    return make_error(ErrorCode::kSequenceConflict,
                      "the schema may have changed since command_epoch {}", client.identity.epoch);
  }
  return {};
}

Result<PreparedCommand> prepare_schema_change(const Gateway& gateway, ExtendSchema command,
                                              const ClientCommand& client) {
  const CatalogPtr current = gateway.get_catalog();
  Result<Catalog> changed = apply_schema(*current, command.schema, command.consent);
  RETURN_IF_ERROR(changed);
  Status loss_status;
  if (command.consent == SchemaConsent::kDataLoss) {
    if (change_schema(current->schema, command.schema, SchemaConsent::kRemoval)) {
      command.consent = SchemaConsent::kRemoval;
    } else {
      loss_status = check_loss_is_conditional(gateway, client);
    }
  }
  // The leader may be unable to decode the command, and accepts only additions.
  if (command.needs_fourth_version() && current->cluster_version < kFourthClusterVersion)
    command = {changed->schema};
  const QuerySetTablePtr table = gateway.get_timeline().get_query_sets();
  if (!table || table->sets.empty() || changed->schema == current->schema) {
    RETURN_IF_ERROR(loss_status);
    return PreparedCommand{std::move(command)};
  }
  return PreparedCommand{
      std::move(command),
      [=, changed = std::make_shared<const Catalog>(*std::move(changed)),
       settings = gateway.get_settings().query]() -> Status {
        RETURN_IF_ERROR(check_sets_stay_valid(*table, current, changed, settings));
        return loss_status;
      }};
}

}  // namespace

void put_schema(Gateway& gateway, ExtendSchema command, const ClientCommand& client,
                EpochCallback callback) {
  const auto change = std::make_shared<const ExtendSchema>(std::move(command));
  const auto is_satisfied = [&gateway, change] {
    const CatalogPtr current = gateway.get_catalog();
    const Result<Schema> changed = change_schema(current->schema, change->schema);
    return changed && *changed == current->schema;
  };
  gateway.get_commands().run_command(
      {.subject = std::string(kSchemaSubject),
       .client = client,
       .prepare_command = [&gateway, change,
                           client] { return prepare_schema_change(gateway, *change, client); },
       .is_satisfied = is_satisfied,
       .dependency_prefix = std::string(kQuerySetSubjectPrefix)},
      std::move(callback));
}

}  // namespace epochgraph
