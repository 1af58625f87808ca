#include "api/bolt/routing_table.h"

namespace epochgraph::bolt {

void write_routing_table(PackStreamWriter& writer, const BoltRoutes& routes,
                         std::string_view database) {
  const std::int64_t time_to_live_seconds = routes.are_ready ? 10 : 1;

  writer.begin_map(1).write_string("rt").begin_map(3);
  writer.write_string("ttl").write_integer(time_to_live_seconds);
  writer.write_string("db").write_string(database);
  writer.write_string("servers").begin_list(3);
  for (const std::string_view role : {"ROUTE", "READ", "WRITE"}) {
    const auto& addresses = role == "ROUTE" ? routes.routers : routes.readers;
    writer.begin_map(2).write_string("role").write_string(role);
    writer.write_string("addresses").begin_list(addresses.size());
    for (const std::string_view address : addresses) writer.write_string(address);
  }
}

}  // namespace epochgraph::bolt
