#include "net/certifying.h"

#include <openssl/pem.h>
#include <openssl/rand.h>

#include "base/check.h"
#include "net/detail/openssl.h"

namespace pledger::net {
namespace {

using OwnedRequest = Owned<X509_REQ, X509_REQ_free>;

constexpr std::string_view kOfficeScheme = "https://";

Result<OwnedRequest> parse_request(const std::string& pem) {
  OwnedRequest request(
      PEM_read_bio_X509_REQ(reader_of(pem).get(), nullptr, no_passphrase, nullptr));
  EVP_PKEY* key = request ? X509_REQ_get0_pubkey(request.get()) : nullptr;
  if (key != nullptr && X509_REQ_verify(request.get(), key) == 1 &&
      EVP_PKEY_get_security_bits(key) >= 112) {
    return request;
  }
  take_openssl_error();
  return fail("bad_certificate", "this is not a signing request that a sound key has signed");
}

void replace_extension(X509* certificate, int kind, const std::string& value) {
  X509_EXTENSION_free(X509_delete_ext(certificate, X509_get_ext_by_NID(certificate, kind, -1)));
  extend(certificate, nullptr, kind, value);
}

std::string signed_again(X509* certificate, const ParsedIdentity& issuer) {
  uint64_t serial = 0;
  PLEDGER_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(&serial), sizeof serial) == 1);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial | 1);
  PLEDGER_CHECK(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
  return written_by([&](BIO* to) { return PEM_write_bio_X509(to, certificate); });
}

std::optional<Address> office_in(const X509* certificate) {
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(certificate, NID_issuer_alt_name, nullptr, nullptr)));
  const GENERAL_NAME* name = names ? sk_GENERAL_NAME_value(names.get(), 0) : nullptr;
  if (name == nullptr || name->type != GEN_URI) return std::nullopt;
  const std::string_view uri = as_text(ByteView(
      ASN1_STRING_get0_data(name->d.ia5), static_cast<size_t>(ASN1_STRING_length(name->d.ia5))));
  if (!uri.starts_with(kOfficeScheme)) return std::nullopt;
  const auto address = parse_address(std::string(uri.substr(kOfficeScheme.size())));
  return address ? std::optional(*address) : std::nullopt;
}

}  // namespace

SigningRequest make_request() {
  const PrivateKey key(EVP_EC_gen("P-256"));
  const OwnedRequest request(X509_REQ_new());
  PLEDGER_CHECK(X509_REQ_set_pubkey(request.get(), key.get()) == 1 &&
                X509_REQ_sign(request.get(), key.get(), EVP_sha256()) > 0);
  return {written_by([&](BIO* to) {
            return PEM_write_bio_PrivateKey(to, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          }),
          written_by([&](BIO* to) { return PEM_write_bio_X509_REQ(to, request.get()); })};
}

Result<std::string> fingerprint_of_request(const std::string& request_pem) {
  return parse_request(request_pem).map([](const OwnedRequest& request) {
    Fingerprint hash;
    PLEDGER_CHECK(X509_REQ_digest(request.get(), EVP_sha256(), hash.bytes.data(), nullptr) == 1);
    std::string text = to_hex(ByteView(hash).first(16));
    for (size_t at = 4; at < text.size(); at += 5) text.insert(at, "-");
    return text;
  });
}

Result<std::string> sign_request(const Identity& authority, const Leaf& leaf,
                                 const std::string& request_pem,
                                 const std::optional<Address>& office) {
  const auto request = parse_request(request_pem);
  PLEDGER_TRY(request);
  const auto model = issue(authority, leaf).and_then(parse_identity);
  PLEDGER_TRY(model);
  X509* certificate = model->certificate();
  PLEDGER_CHECK(X509_set_pubkey(certificate, X509_REQ_get0_pubkey(request->get())) == 1);
  replace_extension(certificate, NID_subject_key_identifier, "hash");
  if (office) {
    replace_extension(certificate, NID_issuer_alt_name,
                      "URI:" + std::string(kOfficeScheme) + to_string(*office));
  }
  return signed_again(certificate, parse_identity(authority).value());
}

Result<Identity> join_key(const std::string& certificate_pem, const std::string& key_pem) {
  return parse_identity({certificate_pem, key_pem}).map(to_identity);
}

Result<CertificateFacts> facts_of(const std::string& certificate_pem) {
  const auto chain = parse_certificates(certificate_pem);
  const auto expiry = expiry_of(certificate_pem);
  PLEDGER_TRY(expiry);
  const auto left =
      *expiry - std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  return CertificateFacts{common_name_of(chain->front().get()), office_in(chain->front().get()),
                          left.count() > 0 && left < Leaf().lifetime / 3};
}

Result<std::string> prolong(const Identity& authority, const std::string& certificate_pem) {
  const auto issuer = parse_identity(authority);
  PLEDGER_TRY(issuer);
  const auto chain = parse_certificates(certificate_pem);
  PLEDGER_TRY(chain);
  X509* certificate = chain->front().get();
  if (X509_verify(certificate, issuer->key.get()) != 1 || X509_check_ca(certificate) != 0) {
    take_openssl_error();
    return fail("wrong_authority", "this authority did not issue the certificate");
  }
  // It begins a lifetime ago, so it is good now even if this machine's clock is months fast.
  const int days = static_cast<int>(Leaf().lifetime.count());
  X509_time_adj_ex(X509_getm_notBefore(certificate), -days, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr);
  return signed_again(certificate, *issuer);
}

}  // namespace pledger::net
