#include "discovery/joiner_addresses.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <map>

namespace pledger::discovery {
namespace {

// None for a name. An IPv4 address, in any spelling that a resolver takes, is mapped into IPv6.
std::optional<in6_addr> number_of(const std::string& host) {
  in6_addr number{};
  if (inet_pton(AF_INET6, host.c_str(), &number) == 1) return number;
  in_addr old{};
  if (inet_aton(host.c_str(), &old) == 0) return std::nullopt;
  number.s6_addr32[2] = htonl(0xffff);
  number.s6_addr32[3] = old.s_addr;
  return number;
}

bool names_one_machine(const std::string& host) {
  const std::optional<in6_addr> number = number_of(host);
  if (!number) return true;
  if (!IN6_IS_ADDR_V4MAPPED(&*number)) {
    return !IN6_IS_ADDR_UNSPECIFIED(&*number) && !IN6_IS_ADDR_MULTICAST(&*number);
  }
  const in_addr_t old = ntohl(number->s6_addr32[3]);
  return old != INADDR_ANY && old != INADDR_BROADCAST && !IN_MULTICAST(old);
}

// The same for any two spellings of one address.
std::string plain(const net::Address& address) {
  const std::string host = absl::AsciiStrToLower(absl::StripSuffix(address.host, "."));
  const std::optional<in6_addr> number = number_of(host == "localhost" ? "127.0.0.1" : host);
  return fmt::format("{} {}", number ? to_hex(number->s6_addr) : host, address.port);
}

// A setting takes the place of the act's address.
Result<net::Address> known_address(std::span<const net::Address> configured, size_t id,
                                   const std::string& in_act) {
  return id < configured.size() ? configured[id] : net::parse_address(in_act);
}

}  // namespace

Result<> check_joiner_addresses(const ledger::ValidatorChange& change,
                                const ledger::WantedValidators& after,
                                const ConfiguredAddresses& configured) {
  std::map<std::string, std::string> holders;  // Validators' names, by address.
  for (const ledger::ValidatorId id : after.ids()) {
    if (id + change.add.size() >= after.ever().size()) break;
    const ledger::Joiner& stayer = after.ever()[id];
    for (const auto& address : {known_address(configured.peers, id, stayer.peer_address),
                                known_address(configured.clients, id, stayer.client_address)}) {
      if (address) holders.emplace(plain(*address), stayer.info.name);
    }
  }
  for (const ledger::Joiner& joiner : change.add) {
    const auto refuse = [&](const std::string& why) {
      return fail("bad_proposal", joiner.info.name + ": " + why);
    };
    for (const std::string& text : {joiner.peer_address, joiner.client_address}) {
      const Result<net::Address> address = net::parse_address(text);
      if (!address) return refuse(address.error().message);
      if (address->port == 0 || !names_one_machine(address->host)) {
        return refuse("nobody can connect to " + text + "; give the address that others will use");
      }
      const auto [holder, is_free] = holders.emplace(plain(*address), joiner.info.name);
      if (!is_free) return refuse(fmt::format("{} is taken by {}", text, holder->second));
    }
  }
  return {};
}

}  // namespace pledger::discovery
