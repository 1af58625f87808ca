// Issues the certificates of a new cluster: a private authority and one server certificate.
#pragma once

#include <string>
#include <vector>

namespace epochgraph {

// In PEM, with P-256 keys.
struct IssuedCertificates {
  std::string authority_certificate;
  std::string authority_key;
  std::string server_certificate;
  std::string server_key;
};

// The server certificate is valid for each of `hosts`, which are DNS names or IP addresses, for
// `validity_days`. The authority is valid three times as long, so that it can sign the renewals.
IssuedCertificates issue_certificates(const std::string& cluster_id,
                                      const std::vector<std::string>& hosts, int validity_days);

}  // namespace epochgraph
