// Measures the memory of a gateway's process periodically, and reports it to the sequencers.
// Threads: the main loop's; the measurements run on a worker.
// Ownership: the constructor's arguments outlive the object, and it outlives the loop's tasks.
#pragma once

#include "rpc/server_context.h"

namespace epochgraph {

class Gateway;
struct Headroom;

class HeadroomReporter {
 public:
  HeadroomReporter(const ServerContext& context, const Gateway& gateway);

 private:
  void start_sample();
  void send_report(const Headroom& memory);

  const ServerContext& context_;
  const Gateway& gateway_;
};

}  // namespace epochgraph
