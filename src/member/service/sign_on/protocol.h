// A client's side of OpenID Connect: discovery, and the code flow with PKCE (RFC 7636).
#pragma once

#include "service/sign_on/link.h"
#include "service/sign_on/tokens.h"

namespace pledger::service::sign_on {

struct Metadata {
  std::string authorization_endpoint;
  std::string token_endpoint;
  std::string userinfo_endpoint;  // Empty if there is none.
  bool takes_secret_in_form = false;
  KeySet keys;
};

// One sign-in that has begun. The caller keeps its ticket, and all its secrets follow from that and
// the party's seed. So the wallet keeps nothing, and any member of a group can finish it.
class Attempt {
 public:
  static constexpr std::chrono::minutes kLifetime{10};

  static Attempt begin(const notes::Seed& seed, const Settings& settings, std::string redirect_uri,
                       uint64_t now_ms);
  // Fails unless `state` was made for this ticket, under these settings and not too long ago.
  static Result<Attempt> resume(const notes::Seed& seed, const Settings& settings,
                                const std::string& ticket, const std::string& state,
                                uint64_t now_ms);

  std::string url(const Settings& settings, const Metadata& metadata) const;

  std::string ticket;
  std::string redirect_uri;
  std::string state;
  std::string nonce;
  std::string verifier;
};

// These block. With `listed`, they reach no address but those.
class Conversation {
 public:
  Conversation(Settings settings, std::optional<ProviderList> listed, Link link)
      : settings_(std::move(settings)), listed_(std::move(listed)), link_(std::move(link)) {}

  Result<Metadata> discover() const;
  // Trades the code for tokens, and checks those.
  Result<Identity> redeem(const Metadata& metadata, const Attempt& attempt, const std::string& code,
                          uint64_t now_ms) const;

 private:
  Result<> check_address(const std::string& url) const;
  Result<document::Json> ask(const std::string& url, std::string authorization = "",
                             std::string form = "") const;
  Result<> add_userinfo(Claims& claims, const Metadata& metadata,
                        const std::string& access_token) const;

  Settings settings_;
  std::optional<ProviderList> listed_;
  Link link_;
};

}  // namespace pledger::service::sign_on
