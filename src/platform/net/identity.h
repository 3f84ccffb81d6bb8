// Certificates and their keys, on the curve P-256, which browsers and proxies all accept.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace pledger::net {

struct Identity {
  std::string certificate_pem;
  std::string key_pem;
};

class IdentityFile;

// What one end of a connection shows. With a `file`, that is always its newest.
struct ShownIdentity : Identity {
  ShownIdentity(Identity first = {}) : Identity(std::move(first)) {}
  std::shared_ptr<IdentityFile> file;
};

// A self-signed root, good for 30 years. Others pin its `certificate_pem`.
Identity make_authority(const std::string& name);
// One that can vouch only for these hosts and for localhost, so that a browser may trust it.
Result<Identity> make_authority_for(const std::string& name, const std::vector<std::string>& hosts);

enum class Purpose { server_and_client, client_only };

struct Leaf {
  std::string name;  // At most 64 characters. A server sees it as HttpRequest::client_name.
  std::vector<std::string> hosts = {"localhost", "127.0.0.1"};
  Purpose purpose = Purpose::server_and_client;
  std::chrono::days lifetime{397};    // The longest that every browser accepts.
  bool has_authoritys_dates = false;  // Then no clock has a say in it.
  std::string operator_name{};        // Who runs that server. It is the subject's organisation.
};

inline Leaf client_leaf(std::string name) { return {std::move(name), {}, Purpose::client_only}; }

Result<Identity> issue(const Identity& authority, const Leaf& leaf);

// A new key and lifetime, with the names, hosts, purpose and office of `old`.
Result<Identity> renew(const Identity& authority, const Identity& old);

// A holder's name as a person reads it, with no invisible character or spare space. Bars go by it.
std::string visible_name(std::string name);

// Whether a client that calls `host` would accept the name in this certificate.
bool names_host(const std::string& certificate_pem, const std::string& host);

// Each fails with `bad_certificate`, in a message that begins with `what`. Neither looks at dates.
Result<> check_can_serve(const std::string& certificate_pem, std::string_view what);
Result<> check_issuer(const std::string& certificate_pem, const std::string& authority_pem,
                      std::string_view what);

Result<std::chrono::sys_seconds> expiry_of(const std::string& certificate_pem);

// Fails with `certificate_expired`, in a message that begins with `what`, such as a file's name.
Result<> check_current(const std::string& certificate_pem, std::string_view what);

// One PEM file holds the certificate and then the key. Only its owner may read it.
Result<Identity> read_identity(const std::filesystem::path& path);
Result<> write_identity(const std::filesystem::path& path, const Identity& identity);

}  // namespace pledger::net
