#include "service/sign_on/settings.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "crypto/hash.h"

namespace pledger::service::sign_on {
namespace {

using document::Json;

constexpr size_t kMaxGroups = 200;
constexpr size_t kMaxWordsBytes = 32 << 10;
constexpr size_t kMaxAuthorityBytes = 64 << 10;
constexpr size_t kMaxSecretBytes = 1 << 10;

Result<std::map<std::string, std::vector<Role>>> read_groups(const Json& object) {
  if (object.empty() || object.size() > kMaxGroups) {
    return fail("bad_request", "`groups` must give roles to between 1 and 200 groups");
  }
  std::map<std::string, std::vector<Role>> groups;
  document::Reader reader(object);
  for (const auto& group : object.items()) {
    auto roles =
        parse_roles(reader.optional_texts(group.key()).value_or(std::vector<std::string>()));
    PLEDGER_TRY(roles);
    groups[group.key()] = std::move(*roles);
  }
  return reader.check().map([&] { return groups; });
}

Result<> check_sound(const Settings& settings) {
  PLEDGER_TRY(origin_of(settings.issuer));
  const auto refuse = [](const char* why) { return fail("bad_request", why); };
  if (settings.issuer.find('?') != std::string::npos) return refuse("an issuer has no query");
  if (settings.client_id.empty()) return refuse("`client_id` is empty");
  if (settings.audience == settings.client_id) {
    return refuse(
        "`audience` must differ from `client_id`, or ID tokens would pass for access tokens");
  }
  if (settings.authority.size() > kMaxAuthorityBytes ||
      settings.client_secret.size() > kMaxSecretBytes ||
      in_words(settings).size() > kMaxWordsBytes) {
    return refuse("the secret may have 1 KiB, the authority 64 KiB, and the other settings 32 KiB");
  }
  if (settings.authority.find("PRIVATE KEY") != std::string::npos) {
    return refuse("`authority` holds a private key: give only the certificate");
  }
  return {};
}

}  // namespace

bool Settings::maps_to(Role role) const {
  return std::ranges::any_of(
      groups, [&](const auto& group) { return std::ranges::count(group.second, role) > 0; });
}

Result<Settings> read_settings(document::Reader body, const Settings* current) {
  using Texts = std::vector<std::string>;
  Settings settings;
  settings.issuer = body.text("issuer");
  settings.authority = body.optional_text("authority").value_or("");
  settings.client_id = body.text("client_id");
  const std::optional<std::string> secret = body.optional_text("client_secret");
  settings.scopes = body.optional_texts("scopes").value_or(Texts{"profile"});
  settings.name_claim = body.optional_text("name_claim").value_or("preferred_username");
  settings.groups_claim = body.optional_text("groups_claim").value_or("groups");
  const Json groups = body.object("groups");
  settings.approvers_amr = body.optional_texts("approvers_amr").value_or(Texts());
  settings.approvers_acr = body.optional_texts("approvers_acr").value_or(Texts());
  settings.audience = body.optional_text("audience").value_or("");
  settings.token_groups_claim = body.optional_text("token_groups_claim").value_or("");
  settings.keep_passwords = body.flag("keep_passwords");
  PLEDGER_TRY(body.check());
  PLEDGER_TRY(read_groups(groups).map([&](auto read) { settings.groups = std::move(read); }));
  const bool is_same_client = current != nullptr && current->issuer == settings.issuer &&
                              current->client_id == settings.client_id &&
                              current->authority == settings.authority;
  settings.client_secret = secret.value_or(is_same_client ? current->client_secret : "");
  return check_sound(settings).map([&] { return settings; });
}

Json to_json(const Settings& settings) {
  Json groups = Json::object();
  for (const auto& [group, roles] : settings.groups) {
    groups[group] = Json::array();
    for (const Role role : roles) groups[group].push_back(to_string(role));
  }
  return {{"issuer", settings.issuer},
          {"authority", settings.authority},
          {"client_id", settings.client_id},
          {"scopes", settings.scopes},
          {"name_claim", settings.name_claim},
          {"groups_claim", settings.groups_claim},
          {"groups", std::move(groups)},
          {"approvers_amr", settings.approvers_amr},
          {"approvers_acr", settings.approvers_acr},
          {"audience", settings.audience},
          {"token_groups_claim", settings.token_groups_claim},
          {"keep_passwords", settings.keep_passwords}};
}

std::string in_words(const Settings& settings) {
  Json shown = to_json(settings);
  if (!settings.authority.empty()) {
    shown["authority"] = to_hex(crypto::hash<TokenHash>("pledger.authority", settings.authority));
  }
  std::string words;
  for (const auto& field : shown.items()) {
    if (field.value() == Json(field.value().type())) continue;  // It is empty, or false.
    words += fmt::format("{}{} {}", words.empty() ? "" : ", ", field.key(),
                         field.value().dump(-1, ' ', /*ensure_ascii=*/true));
  }
  return words;
}

Result<std::string> origin_of(std::string_view url) {
  static const RE2 kUrl(
      R"((https://(?:[A-Za-z0-9.-]+|\[[0-9A-Fa-f:]+\])(?::[0-9]{1,5})?)(?:/[!"$-\[\]-~]*)?)");
  if (std::string origin; RE2::FullMatch(std::string(url), kUrl, &origin)) return origin;
  return fail("bad_request", "a provider's address must be like https://login.example.com/path");
}

Result<> ProviderList::check_issuer(std::string_view issuer) const {
  // Dots or escapes could lead out of the listed path.
  const bool is_plain =
      issuer.find("/.") == std::string::npos && issuer.find('%') == std::string::npos;
  const auto covers = [&](std::string_view entry) {
    return entry == issuer || (is_plain && entry.ends_with("/*") &&
                               issuer.starts_with(entry.substr(0, entry.size() - 1)));
  };
  if (std::ranges::any_of(entries, covers)) return {};
  return fail("not_allowed", "your host has not listed this identity provider: ask it to");
}

Result<> ProviderList::check_address(std::string_view url) const {
  const Result<std::string> origin = origin_of(url);
  PLEDGER_TRY(origin);
  const auto covers = [&](const std::string& entry) {
    return origin_of(entry).value_or("") == *origin;
  };
  if (std::ranges::any_of(entries, covers)) return {};
  return fail("not_allowed", "the identity provider also uses " + *origin +
                                 ", which your host has not listed: ask it to");
}

}  // namespace pledger::service::sign_on
