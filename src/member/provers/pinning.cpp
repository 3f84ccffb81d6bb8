#include "provers/pinning.h"

#include "base/files.h"
#include "crypto/random.h"

namespace pledger::provers {

Result<std::filesystem::path> make_key(const std::filesystem::path& key) {
  std::filesystem::path certificate = std::filesystem::path(key).replace_extension(".crt");
  if (certificate == key) return fail("bad_name", "name the key's file NAME.pem");
  for (const std::filesystem::path& file : {key, certificate}) {
    std::error_code unreadable;
    if (exists(file, unreadable)) return fail("exists", file.string() + " is there already");
  }
  const net::Identity identity =
      net::make_authority("prover key " + to_hex(crypto::random<Blob<8, struct NameTag>>()));
  PLEDGER_TRY(net::write_identity(key, identity));
  PLEDGER_TRY(write_file(certificate, as_bytes(identity.certificate_pem)));
  return certificate;
}

Result<net::Tls> read_pinned_tls(const std::filesystem::path& key,
                                 const std::filesystem::path& pinned) {
  const Result<net::Identity> own = net::read_identity(key).and_then([](const net::Identity& root) {
    return net::issue(root, {.name = "prover", .has_authoritys_dates = true});
  });
  PLEDGER_TRY(own);
  const Result<std::string> roots = read_text_file(pinned);
  PLEDGER_TRY(roots);
  return net::Tls::make({.identity = *own,
                         .roots_pem = {*roots},
                         .needs_self_signed_roots = true,
                         .any_host = true})
      .map_error([&](const Error& error) {
        return Error{error.code, pinned.string() + ": " + error.message};
      });
}

}  // namespace pledger::provers
