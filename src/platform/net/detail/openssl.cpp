#include "net/detail/openssl.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/check.h"

namespace pledger::net {

Buffer reader_of(std::string_view text) {
  return Buffer(BIO_new_mem_buf(text.empty() ? "" : text.data(), static_cast<int>(text.size())));
}

std::string written_by(const std::function<int(BIO*)>& write) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  PLEDGER_CHECK(write(buffer.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(buffer.get(), &text);
  return {text, static_cast<size_t>(size)};
}

int no_passphrase(char*, int, int, void*) { return -1; }

Result<std::vector<Certificate>> parse_certificates(std::string_view pem) {
  const Buffer reader = reader_of(pem);
  std::vector<Certificate> certificates;
  while (X509* next = PEM_read_bio_X509(reader.get(), nullptr, no_passphrase, nullptr)) {
    certificates.emplace_back(next);
    // This parses its extensions. The first handshakes would otherwise do so, on several threads
    // and behind a flag that ThreadSanitizer cannot see.
    X509_check_purpose(next, -1, 0);
  }
  ERR_clear_error();
  if (certificates.empty()) return fail("bad_certificate", "there is no PEM certificate");
  return certificates;
}

Result<ParsedIdentity> parse_identity(const Identity& identity) {
  auto chain = parse_certificates(identity.certificate_pem);
  PLEDGER_TRY(chain);
  const Buffer reader = reader_of(identity.key_pem);
  PrivateKey key(PEM_read_bio_PrivateKey(reader.get(), nullptr, no_passphrase, nullptr));
  const bool matches = key && X509_check_private_key(chain->front().get(), key.get()) == 1;
  ERR_clear_error();
  if (!key) return fail("bad_key", "there is no unencrypted PEM private key");
  if (!matches) return fail("bad_key", "the private key does not belong to the certificate");
  return ParsedIdentity{std::move(*chain), std::move(key)};
}

Identity to_identity(const ParsedIdentity& parsed) {
  Identity identity;
  for (const Certificate& certificate : parsed.chain) {
    identity.certificate_pem +=
        written_by([&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
  }
  identity.key_pem = written_by([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, parsed.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  return identity;
}

Fingerprint fingerprint_of(const X509* certificate) {
  Fingerprint fingerprint;
  PLEDGER_CHECK(X509_digest(certificate, EVP_sha256(), fingerprint.bytes.data(), nullptr) == 1);
  return fingerprint;
}

std::string common_name_of(const X509* certificate) { return name_in(certificate, NID_commonName); }

std::string name_in(const X509* certificate, int kind) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, kind, -1);
  if (index < 0) return {};
  const ASN1_STRING* name = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return std::string(
      as_text({ASN1_STRING_get0_data(name), static_cast<size_t>(ASN1_STRING_length(name))}));
}

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "TLS failed";
}

}  // namespace pledger::net
