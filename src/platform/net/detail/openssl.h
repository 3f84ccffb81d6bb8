// Ownership of OpenSSL's objects, and their PEM text.
#pragma once

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "net/identity.h"

namespace pledger::net {

template <class T, auto kFree>
struct Freer {
  void operator()(T* object) const { kFree(object); }
};
template <class T, auto kFree>
using Owned = std::unique_ptr<T, Freer<T, kFree>>;

using Certificate = Owned<X509, X509_free>;
using PrivateKey = Owned<EVP_PKEY, EVP_PKEY_free>;

struct ParsedIdentity {
  std::vector<Certificate> chain;  // Its own certificate first.
  PrivateKey key;

  X509* certificate() const { return chain.front().get(); }
};

// At least one.
Result<std::vector<Certificate>> parse_certificates(std::string_view pem);
Result<ParsedIdentity> parse_identity(const Identity& identity);
Identity to_identity(const ParsedIdentity& parsed);
Result<ParsedIdentity> issue_parsed(const ParsedIdentity& issuer, const Leaf& leaf);

using Buffer = Owned<BIO, BIO_free>;
Buffer reader_of(std::string_view text);
std::string written_by(const std::function<int(BIO*)>& write);
// Without this, OpenSSL would ask on the terminal for an encrypted key's passphrase.
int no_passphrase(char*, int, int, void*);

void extend(X509* certificate, X509* issuer, int kind, const std::string& value);

using Fingerprint = Digest<struct FingerprintTag>;
Fingerprint fingerprint_of(const X509* certificate);
std::string name_in(const X509* certificate, int kind);  // Of its subject. Empty if it has none.
std::string common_name_of(const X509* certificate);

// The oldest error that OpenSSL has queued on this thread. It clears the queue.
std::string take_openssl_error();

}  // namespace pledger::net
