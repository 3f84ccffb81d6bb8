// Looks host names up in the background, each apart from the others, and remembers the answers.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"

namespace pledger::net {

// One caller's wait for a name. The process has at most one lookup under way for each name, on a
// thread of its own, and keeps its answer even if every caller has given up by then.
class NameLookup {
 public:
  using Addresses = std::vector<boost::asio::ip::address>;

  explicit NameLookup(const std::string& host);
  static bool was_asked_for(const std::string& host);

  // Nothing while the caller should wait. If the resolver fails or is slow, it gives the last
  // addresses that the name had, so only a name that was never found makes a caller wait long.
  std::optional<Result<Addresses>> answer() const;

 private:
  struct Name;

  std::shared_ptr<Name> name_;
  uint64_t awaited_ = 0;  // The count of finished lookups that includes this caller's.
};

}  // namespace pledger::net
