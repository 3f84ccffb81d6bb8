#include "host/config.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/cores.h"
#include "service/sign_on/settings.h"

namespace pledger::host {

config::Settings settings_of(Config& config) {
  config::Settings settings{
      {"domain", &config.domain,
       "Each member is served at LABEL.DOMAIN, and the operator at the domain itself.",
       config::kRequired},
      {"metrics_listen", &config.metrics_listen,
       "Serves /livez, /readyz and /metrics over plain HTTP. They name no member."},
      {"threads", &config.threads, "The cores to use apart from proving. 0 is all, up to 16.",
       !config::kRequired, config::kMostThreads},
      {"open_wallets", &config.open_wallets,
       "The most wallets that are open at once. Each takes about half a megabyte."},
      {"linger_ms", &config.linger, "How long a wallet stays open after it wakes or has a call."},
      {"mail_backup_interval_ms", &config.mail_backup_interval,
       "A lost host reads the ledger again from its last backup of mail.db. Members' newest "
       "backups are checked in full as often."},
      // There are none by default, since the host calls these addresses from its own network.
      {"identity_providers", &config.identity_providers,
       "The OpenID issuers that members may use for sign-on. One that ends in /* allows all that "
       "start with it."},
      {"member_calls_per_second", &config.member_calls_per_second,
       "The most that one member may make. More get `busy`."},
      {"member_open_calls", &config.member_open_calls,
       "The most calls and event streams that one member may have under way."},
      {"member_pending", &config.member_pending,
       "The most requests that one member may have pending. Its files may have twice as many."},
      {"member_provers", &config.member_provers, "The most proofs to make at once for one member."},
      {"member_store_mib", &config.member_store_mib,
       "A member whose store is larger can enter no more requests."}};
  const auto applies = [](const config::Setting& setting) {
    return std::string_view(setting.key) != "feed";
  };
  std::ranges::copy_if(settings_of(config.common), std::inserter(settings, settings.begin() + 1),
                       applies);
  return settings;
}

Result<> check_settings(const Config& config) {
  for (const auto part : absl::StrSplit(config.domain, '.')) {
    if (!check_label(std::string(part)) || part.size() == config.domain.size())
      return fail("bad_config", "`domain` must be a name in lower case, such as wallets.example");
  }
  if (std::min({config.open_wallets, config.member_calls_per_second, config.member_open_calls,
                config.member_pending, config.member_provers, config.member_store_mib}) == 0) {
    return fail("bad_config", "`open_wallets` and the limits on a member must be above 0");
  }
  for (const std::string& provider : config.identity_providers) {
    if (service::sign_on::origin_of(provider)) continue;
    return fail("bad_config",
                "each of `identity_providers` must be like https://login.example.com/path");
  }
  return {};
}

unsigned threads_of(const Config& config) {
  constexpr unsigned kMostUnasked = 16;
  return std::min(config.threads > 0 ? config.threads : kMostUnasked, usable_cores());
}

Result<> check_label(std::string_view label) {
  constexpr size_t kLongestInDns = 63;
  if (label.empty() || label.size() > kLongestInDns || label.front() == '-' ||
      label.back() == '-' ||
      label.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") != std::string_view::npos) {
    return fail("bad_name", "a label has 1 to 63 small letters, digits and inner hyphens");
  }
  return {};
}

net::Address address_of(const Config& config, const std::string& label) {
  return {label + "." + config.domain, config.common.listen.port};
}

}  // namespace pledger::host
