#include "relay/following.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "discovery/discovery.h"
#include "net/lookup.h"
#include "relay/addresses.h"
#include "relay/haproxy_text.h"

namespace pledger::relay {
namespace {

constexpr std::chrono::milliseconds kBetweenRounds(500);
constexpr size_t kRoundsBetweenLookUps = 10;

// An empty line would end the text that follows a command, and what came after would be run.
std::string without_empty_lines(const std::string& text) {
  const std::vector<std::string> lines =
      absl::StrSplit(text, absl::ByAnyChar("\r\n"), absl::SkipWhitespace());
  return fmt::format("{}", fmt::join(lines, "\n"));
}

Result<> add_server(const Config& config, const ledger::ValidatorSet& set, size_t id) {
  const net::Address address = discovery::address_of(set, config.validators, id);
  const std::string root = authority_file(id);
  // As in the configuration, a name that is not found yet gets an address that fails at once.
  const std::string server = fmt::format("validator-{} {}:{} ca-file {} {} {}", id,
                                         net::look_up(address.host).value_or("255.255.255.255"),
                                         address.port, root, kServerOptions, kServerTls);
  for (const std::string& command :
       {"new ssl ca-file " + root,
        fmt::format("set ssl ca-file {} <<\n{}\n", root,
                    without_empty_lines(set.ever()[id].info.authority_pem)),
        "commit ssl ca-file " + root,
        fmt::format("add server call-{}/{} {}", id, server, kCallOptions),
        fmt::format("add server feed/{} {}", server, kFeedOptions),
        fmt::format("enable health feed/validator-{0}; enable server feed/validator-{0}; "
                    "enable health call-{0}/validator-{0}; enable server call-{0}/validator-{0}",
                    id)}) {
    PLEDGER_TRY(tell_haproxy(config, command));
  }
  return {};
}

Result<> follow(const Config& config, const ledger::ValidatorSet& before,
                const ledger::ValidatorSet& after) {
  for (const ledger::ValidatorId id : after.members()) {
    if (!before.is_member(id)) PLEDGER_TRY(add_server(config, after, id));
  }
  for (const ledger::ValidatorId id : before.members()) {
    if (after.is_member(id)) continue;
    PLEDGER_TRY(tell_haproxy(
        config,
        fmt::format("disable server feed/validator-{0}; disable server call-{0}/validator-{0}",
                    id)));
  }
  spdlog::info("the validators are now {}", fmt::join(after.members(), ", "));
  return {};
}

// The members, and the configured ones that are not yet known to be members.
std::vector<net::Address> addresses_to_ask(const Config& config, const ledger::ValidatorSet& set) {
  std::vector<net::Address> addresses;
  for (size_t id = 0; id < std::max(set.ever().size(), config.validators.size()); ++id) {
    if (id >= set.ever().size() || set.is_member(id)) {
      addresses.push_back(discovery::address_of(set, config.validators, id));
    }
  }
  return addresses;
}

[[noreturn]] void follow_while_alive(pid_t parent, const Config& config, ledger::SharedSet told) {
  const size_t most_ids = told->ever().size() + kSpareBackends;
  ledger::SharedSet newest = told;
  for (size_t round = 0; ::getppid() == parent; ++round) {
    std::this_thread::sleep_for(kBetweenRounds);
    // All at first, since most may have left while this relay was down. Then one at a time.
    const std::vector<net::Address> all = addresses_to_ask(config, *newest);
    newest = discovery::ask_for_updates(
        newest, round == 0 ? all : std::span(all).subspan(round % all.size(), 1));
    // If HAProxy is not up yet, the next round tells it.
    if (newest != told && follow(config, *told, *newest)) {
      told = newest;
      std::ignore = discovery::save_set(*told, config.scratch / kSetFile);
      if (told->ever().size() > most_ids)
        spdlog::error("restart this relay, to make room for new validators");
    }
    if (round % kRoundsBetweenLookUps == kRoundsBetweenLookUps - 1) {
      std::ignore = refresh_addresses(with_addresses_of(*told, config), net::look_up);
    }
  }
  std::_Exit(0);
}

}  // namespace

Result<> keep_following(const Config& config, ledger::SharedSet validators) {
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return fail("cannot_run", "cannot start the process that follows the validators");
  if (child > 0) return {};
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  follow_while_alive(parent, config, std::move(validators));
}

}  // namespace pledger::relay
