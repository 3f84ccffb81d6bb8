#include "net/detail/name_cache.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "net/address.h"
#include "net/detail/thread_name.h"

namespace pledger::net {
namespace {

// Long enough for a sound resolver, so that a name which has moved is followed at the first try.
constexpr std::chrono::milliseconds kWaitForFreshAnswer(200);

}  // namespace

struct NameLookup::Name {
  static std::shared_ptr<Name> of(const std::string& host) {
    static std::mutex names_mutex;
    // Never destroyed, since other threads may still connect while the process exits.
    static auto& names = *new std::map<std::string, std::shared_ptr<Name>>;
    const std::scoped_lock lock(names_mutex);
    std::shared_ptr<Name>& name = names[host];
    if (!name) name = std::make_shared<Name>();
    return name;
  }

  void resolve(const std::string& host) {
    using Resolver = boost::asio::ip::tcp::resolver;
    name_this_thread("lookup");
    boost::asio::io_context context;
    boost::system::error_code error;
    Addresses found;
    for (const auto& one : Resolver(context).resolve(host, "0", Resolver::numeric_service, error)) {
      found.push_back(one.endpoint().address());
    }
    const std::scoped_lock lock(mutex);
    if (!error) known = std::move(found);
    failure = error.message();
    began.reset();
    ++finished;
  }

  std::mutex mutex;
  Addresses known;
  std::string failure;
  std::optional<std::chrono::steady_clock::time_point> began;  // The lookup that is under way.
  uint64_t finished = 0;
};

// Nothing can interrupt the system's resolver, so its thread is never joined.
NameLookup::NameLookup(const std::string& host) : name_(Name::of(host)) {
  const std::scoped_lock lock(name_->mutex);
  awaited_ = name_->finished + 1;
  if (name_->began) return;
  name_->began = std::chrono::steady_clock::now();
  std::thread([name = name_, asked = name_to_resolve(host)] { name->resolve(asked); }).detach();
}

bool NameLookup::was_asked_for(const std::string& host) {
  const std::shared_ptr<Name> name = Name::of(host);
  const std::scoped_lock lock(name->mutex);
  return name->began || name->finished > 0;
}

std::optional<Result<NameLookup::Addresses>> NameLookup::answer() const {
  const std::scoped_lock lock(name_->mutex);
  if (name_->finished >= awaited_) {
    if (name_->known.empty()) return fail("closed", name_->failure);
    return name_->known;
  }
  const bool is_slow = std::chrono::steady_clock::now() - *name_->began >= kWaitForFreshAnswer;
  if (is_slow && !name_->known.empty()) return name_->known;
  return std::nullopt;
}

}  // namespace pledger::net
