// The features over a merchant's last 28 days, from one plain scan of its payments. The oracle
// keeps no running aggregate, since those of the server are what it checks.
#pragma once

#include "bench/oracle/amount_statistics.h"
#include "bench/oracle/oracle_payments.h"

namespace epochgraph::bench {

struct MerchantMonth {
  AmountStatistics settled_amounts;
  // For each payment of the last 7 days other than $payment: 1 if it is small and declined, else 0.
  AmountStatistics small_declines;
  std::int64_t card_count = 0;
};

// Scans a long list on several threads. `size` is that of the graph.
MerchantMonth scan_merchant_month(OraclePayments& payments, const GraphSize& size,
                                  const OracleQuery& query);

}  // namespace epochgraph::bench
