#include "service/sign_on/sign_on.h"

#include <algorithm>

namespace pledger::service::sign_on {
namespace {

constexpr const char* kSettingsTable = "clerks_sign_on.1";
const Bytes kSettingsRow = {0};

struct SavedSettings {
  std::string json;  // As the API takes it, so that a later release can add to it.
  uint64_t saved_ms = 0;
  bool has_had_approver = false;
};

}  // namespace

Result<> SignOn::load() {
  const auto saved = store_.get_as<SavedSettings>(kSettingsTable, kSettingsRow);
  PLEDGER_TRY(saved);
  if (!*saved) return {};
  saved_ms_ = (*saved)->saved_ms;
  has_had_approver_ = (*saved)->has_had_approver;
  return read_settings(document::Reader(document::parse_untrusted((*saved)->json)), nullptr)
      .map([&](Settings settings) { install(provider_for(std::move(settings))); });
}

void SignOn::save() {
  document::Json json = to_json(*settings());
  json["client_secret"] = settings()->client_secret;
  store_.put(kSettingsTable, kSettingsRow,
             encode(SavedSettings{json.dump(), saved_ms_, has_had_approver_}));
}

Result<> SignOn::use_link(Link link) {
  link_ = std::move(link);
  return load();
}

std::unique_ptr<Provider> SignOn::provider_for(Settings settings) const {
  return std::make_unique<Provider>(loop_, std::move(settings), listed_, link_);
}

void SignOn::install(std::unique_ptr<Provider> provider) {
  const std::scoped_lock lock(mutex_);
  provider_.swap(provider);
  grants_.clear();
}

bool SignOn::is_paused() const {
  return provider_ && (restore_.is_unconfirmed() || trail_.was_restored_since(saved_ms_));
}

Result<> SignOn::check_in_force() const {
  if (!provider_) return fail("not_found", "this wallet has no identity provider");
  if (!is_paused()) return {};
  return fail(
      "restored",
      "this wallet was restored, so nobody signs on until `admin` has confirmed that and "
      "then saved the sign-on again, on the Clerks screen or with `pledger wallet sign-on set`");
}

bool SignOn::takes_password_of(const Clerk& clerk) const {
  if (clerk.signs_on()) return false;
  return !provider_ || settings()->keep_passwords || clerk.name == kFirstAdministrator;
}

void SignOn::change(Settings settings, SecurityEvent occasion, std::function<Result<>()> allow,
                    Callback<Result<>> done) {
  if (candidate_)
    return done(fail("busy", "another change of the sign-on is being checked: try again"));
  candidate_ = provider_for(std::move(settings));
  candidate_->with_metadata(
      "", [this, occasion = std::move(occasion), allow = std::move(allow),
           done = std::move(done)](const Result<Provider::Published>& published) mutable {
        std::unique_ptr<Provider> candidate = std::move(candidate_);
        const Result<> allowed = published ? allow() : fail(published.error());
        done(allowed.and_then([&] { return put_in_force(std::move(candidate), occasion); }));
      });
}

Result<> SignOn::put_in_force(std::unique_ptr<Provider> provider, const SecurityEvent& occasion) {
  const bool changes_access = !provider_ || in_words(*settings()) != in_words(provider->settings);
  install(std::move(provider));
  saved_ms_ = trail_.date_entry_by("");
  has_had_approver_ &= settings()->maps_to(Role::approve);
  save();
  if (!changes_access) return {};
  for (const auto& [name, clerk] : staff_.all()) {
    if (!takes_password_of(clerk)) sessions_.end_all_of(name, "the sign-on was changed");
  }
  // Otherwise a standing vote would outlast the mapping that had let its clerk give it.
  return enrolment_.end_all_roles(occasion);
}

Result<> SignOn::switch_off(const SecurityEvent& occasion) {
  PLEDGER_TRY(enrolment_.remove_all(occasion));
  install(nullptr);
  has_had_approver_ = false;
  store_.erase(kSettingsTable, kSettingsRow);
  return {};
}

Result<Clerk> SignOn::admit(const Identity& identity, const Result<>& may_gain,
                            SecurityEvent occasion) {
  Result<Clerk> clerk = enrolment_.admit(*settings(), identity, may_gain, std::move(occasion));
  if (clerk && clerk->may(Role::approve) && !std::exchange(has_had_approver_, true)) save();
  return clerk;
}

Result<> SignOn::admit_token(std::string_view token, const Metadata& metadata,
                             const Result<>& may_gain, SecurityEvent occasion) {
  PLEDGER_TRY(check_in_force());
  const uint64_t now_ms = loop_.unix_time_ms();
  const Result<Claims> claims = metadata.keys.verify(token);
  PLEDGER_TRY(claims);
  PLEDGER_TRY(check_access_token(*claims, *settings(), now_ms));
  const Identity identity = identity_in_access_token(*claims, *settings());
  // The provider dates its tokens by its own clock, which may be ahead.
  const uint64_t earliest_ms = identity.issued_ms - std::min(identity.issued_ms, kClockSlackMs);
  if (const auto name = name_of(identity); name && trail_.was_removed_since(*name, earliest_ms)) {
    return fail("bad_credentials",
                "this clerk was removed after the token was issued, or in the minute before");
  }
  Result<Clerk> clerk = admit(identity, may_gain, std::move(occasion));
  PLEDGER_TRY(clerk);
  const std::scoped_lock lock(mutex_);
  if (grants_.size() >= kMaxGrants) grants_.clear();
  // A token with only a moment left must still serve the call that brought it.
  const std::chrono::milliseconds left(std::max<uint64_t>(identity.expires_ms - now_ms, 1000));
  grants_[hash_token(token)] = {std::move(*clerk), loop_.now() + left, restore_.credentials(),
                                provider_->withdrawals()};
  return {};
}

std::optional<Clerk> SignOn::clerk_of(const TokenHash& token) const {
  const std::scoped_lock lock(mutex_);
  const auto found = grants_.find(token);
  if (found == grants_.end()) return std::nullopt;
  const Grant& grant = found->second;
  const std::optional<Clerk> held = staff_.copy_of(grant.clerk.name);
  if (loop_.now() >= grant.expiry || grant.credentials->have_ended ||
      grant.withdrawals != provider_->withdrawals() || !held ||
      held->password_hash != grant.clerk.password_hash) {
    return std::nullopt;
  }
  Clerk clerk = narrowed(*held, grant.clerk.roles);
  return clerk.roles.empty() ? std::nullopt : std::optional(std::move(clerk));
}

void SignOn::end_tokens_of(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(grants_, [&](const auto& grant) { return grant.second.clerk.name == name; });
}

bool SignOn::is_unchecked(std::string_view token) const {
  if (!looks_like_jwt(token)) return false;
  const bool is_known = clerk_of(hash_token(token)).has_value();
  const std::scoped_lock lock(mutex_);
  return provider_ && !settings()->audience.empty() && (!is_known || provider_->is_due());
}

SignOn::Glance SignOn::glance_at(std::string_view token) const {
  std::unique_lock lock(mutex_);
  if (!provider_) return Glance::forged;
  const Provider::Published known = provider_->metadata_for(token);
  const std::string audience = settings()->audience;
  lock.unlock();
  if (!known) return Glance::needs_keys;
  const Result<Claims> claims = known->keys.verify(token);
  return claims && is_meant_for(*claims, audience) ? Glance::genuine : Glance::forged;
}

void SignOn::fetch_keys_for(std::string token) {
  loop_.post(lifetime_.guard([this, token = std::move(token)] {
    if (check_in_force()) provider_->with_metadata(token, [](const auto&) {});
  }));
}

Clerk SignOn::as_allowed(Clerk clerk) const {
  if (clerk.signs_on() || !clerk.may(Role::approve)) return clerk;
  const std::scoped_lock lock(mutex_);
  if (provider_ && settings()->needs_second_factor()) {
    std::ranges::replace(clerk.roles, Role::approve, Role::view);
  }
  return clerk;
}

}  // namespace pledger::service::sign_on
