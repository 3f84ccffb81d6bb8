#include "net/lookup.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace pledger::net {

Address prefer_ipv4(const Address& address) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto found = tcp::resolver(context).resolve(tcp::v4(), address.host, "0",
                                                    tcp::resolver::numeric_service, error);
  if (error) return address;
  return {found.begin()->endpoint().address().to_string(), address.port};
}

}  // namespace pledger::net
