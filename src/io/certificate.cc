#include "io/certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/check.h"
#include "io/socket_address.h"

namespace epochgraph {
namespace {

// Tolerates a client whose clock is behind.
constexpr long kBackdatingSeconds = 24 * 3600;
constexpr int kAuthorityValidityFactor = 3;

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

struct Identity {
  Owned<EVP_PKEY> key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  Owned<X509> certificate{X509_new(), X509_free};
};

using Extensions = std::vector<std::pair<int, std::string>>;

void sign_certificate(const Identity& subject, const std::string& common_name,
                      const Identity& issuer, const Extensions& extensions, int validity_days) {
  X509* certificate = subject.certificate.get();
  const Owned<BIGNUM> serial_number(BN_new(), BN_free);
  BN_rand(serial_number.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY);
  BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate));
  X509_set_version(certificate, X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdatingSeconds);
  X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                             reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1,
                             0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get()));
  X509_set_pubkey(certificate, subject.key.get());

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const Owned<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()), X509_EXTENSION_free);
    GRAPH_CHECK(extension && X509_add_ext(certificate, extension.get(), -1) == 1,
                "invalid extension {}", value);
  }
  GRAPH_CHECK(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0, "cannot sign {}",
              common_name);
}

std::string take_text(BIO* buffer) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(buffer, &data);
  std::string text(data, size);
  BIO_reset(buffer);
  return text;
}

void write_identity(const Identity& identity, std::string& certificate, std::string& key) {
  const Owned<BIO> buffer(BIO_new(BIO_s_mem()), BIO_free_all);
  PEM_write_bio_X509(buffer.get(), identity.certificate.get());
  certificate = take_text(buffer.get());
  PEM_write_bio_PrivateKey(buffer.get(), identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  key = take_text(buffer.get());
}

}  // namespace

IssuedCertificates issue_certificates(const std::string& cluster_id,
                                      const std::vector<std::string>& hosts, int validity_days) {
  const Identity authority;
  sign_certificate(authority, "epochgraph CA " + cluster_id, authority,
                   {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                    {NID_key_usage, "critical,keyCertSign,cRLSign"},
                    {NID_subject_key_identifier, "hash"}},
                   kAuthorityValidityFactor * validity_days);
  std::string names;
  for (const std::string& host : hosts) {
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", is_numeric_host(host) ? "IP" : "DNS",
                         host);
  }
  const Identity server;
  sign_certificate(server, "epochgraph gateway", authority,
                   {{NID_basic_constraints, "critical,CA:FALSE"},
                    {NID_key_usage, "critical,digitalSignature"},
                    {NID_ext_key_usage, "serverAuth"},
                    {NID_subject_key_identifier, "hash"},
                    {NID_authority_key_identifier, "keyid"},
                    {NID_subject_alt_name, names}},
                   validity_days);
  IssuedCertificates issued;
  write_identity(authority, issued.authority_certificate, issued.authority_key);
  write_identity(server, issued.server_certificate, issued.server_key);
  return issued;
}

}  // namespace epochgraph
