// A wallet's identity provider, if it has one, and what follows from that for its clerks.
// journal/sign-on.md has the design.
#pragma once

#include "service/clerks/restore.h"
#include "service/sign_on/enrolment.h"
#include "service/sign_on/provider.h"

namespace pledger::service::sign_on {

// Used from the wallet's loop, except where it says otherwise.
class SignOn {
 public:
  static constexpr size_t kMaxGrants = 10'000;

  // A host gives `listed`.
  SignOn(Loop& loop, wallet::Store& store, Staff& staff, Sessions& sessions, AuditTrail& trail,
         const Restore& restore, std::optional<ProviderList> listed)
      : loop_(loop),
        store_(store),
        staff_(staff),
        sessions_(sessions),
        trail_(trail),
        restore_(restore),
        listed_(std::move(listed)) {}
  Result<> load();
  Result<> use_link(Link link);  // In place of HTTPS.

  // These two are null while it is off. A change of the settings invalidates them.
  Provider* provider() { return provider_.get(); }
  const Settings* settings() const { return provider_ ? &provider_->settings : nullptr; }
  // A restore may bring back a provider or a mapping that had been given up. So nobody signs on
  // until an administrator has confirmed the restore, and then saved the settings again.
  bool is_paused() const;
  Result<> check_in_force() const;
  // Whether approvers must be taken to exist, though none may be among the clerks at this moment.
  bool has_approvers() const { return has_had_approver_ && !restore_.is_unconfirmed(); }
  bool takes_password_of(const Clerk& clerk) const;

  // Asks the provider for its keys, and then puts the settings in force if `allow` agrees.
  void change(Settings settings, SecurityEvent occasion, std::function<Result<>()> allow,
              Callback<Result<>> done);
  // It removes the provider's clerks.
  Result<> switch_off(const SecurityEvent& occasion);

  // As in Enrolment. It must be in force.
  Result<std::string> name_of(const Identity& identity) const {
    return enrolment_.name_of(*settings(), identity);
  }
  Result<Clerk> admit(const Identity& identity, const Result<>& may_gain, SecurityEvent occasion);
  // The same for a program's access token, which `clerk_of` then knows until it expires.
  Result<> admit_token(std::string_view token, const Metadata& metadata, const Result<>& may_gain,
                       SecurityEvent occasion);

  void end_tokens_of(const std::string& name);

  // Any thread may use the rest.
  std::optional<Clerk> clerk_of(const TokenHash& token) const;
  // Whether the token may be one of the provider's that has not been admitted, or was by keys
  // that are due to be fetched again.
  bool is_unchecked(std::string_view token) const;
  enum class Glance : uint8_t { forged, genuine, needs_keys };
  Glance glance_at(std::string_view token) const;  // It changes nothing.
  void fetch_keys_for(std::string token);
  // A clerk with a password or a token of the wallet's can show no second factor.
  Clerk as_allowed(Clerk clerk) const;

 private:
  struct Grant {
    Clerk clerk;
    Instant expiry;
    std::shared_ptr<const Restore::Credentials> credentials;
    uint64_t withdrawals = 0;  // The provider's count then. A withdrawn key may have signed it.
  };

  std::unique_ptr<Provider> provider_for(Settings settings) const;
  void install(std::unique_ptr<Provider> provider);
  Result<> put_in_force(std::unique_ptr<Provider> provider, const SecurityEvent& occasion);
  void save();

  Loop& loop_;
  wallet::Store& store_;
  Staff& staff_;
  Sessions& sessions_;
  AuditTrail& trail_;
  const Restore& restore_;
  const std::optional<ProviderList> listed_;
  Enrolment enrolment_{store_, staff_, sessions_, trail_};
  Link link_ = https_link();
  uint64_t saved_ms_ = 0;
  bool has_had_approver_ = false;
  std::unique_ptr<Provider> candidate_;

  mutable std::mutex mutex_;  // The loop holds it to change these two.
  std::unique_ptr<Provider> provider_;
  std::map<TokenHash, Grant> grants_;
  Lifetime lifetime_;
};

}  // namespace pledger::service::sign_on
