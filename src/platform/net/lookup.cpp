#include "net/lookup.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "net/detail/name_cache.h"

namespace pledger::net {

std::optional<std::string> look_up(const std::string& host) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  for (const tcp& family : {tcp::v4(), tcp::v6()}) {
    boost::system::error_code error;
    const auto found = tcp::resolver(context).resolve(family, name_to_resolve(host), "0",
                                                      tcp::resolver::numeric_service, error);
    if (!error) return found.begin()->endpoint().address().to_string();
  }
  return std::nullopt;
}

Address prefer_ipv4(const Address& address) {
  return {look_up(address.host).value_or(address.host), address.port};
}

void await_first_lookups(std::span<const Address> addresses) {
  // The resolver waits five seconds for each of up to three name servers.
  constexpr std::chrono::seconds kPatience{12};
  const auto give_up_at = std::chrono::steady_clock::now() + kPatience;
  std::vector<NameLookup> lookups;
  for (const Address& address : addresses) {
    if (!NameLookup::was_asked_for(address.host)) lookups.emplace_back(address.host);
  }
  for (const NameLookup& lookup : lookups) {
    while (!lookup.answer() && std::chrono::steady_clock::now() < give_up_at)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace pledger::net
