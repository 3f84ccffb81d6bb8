#include "service/sign_on/provider.h"

#include <spdlog/spdlog.h>

#include "base/attempt.h"

namespace pledger::service::sign_on {
namespace {

const Error kTooManySignIns{"busy",
                            "too many calls are waiting for the identity provider: try again"};

}  // namespace

Provider::Provider(Loop& loop, Settings settings, const std::optional<ProviderList>& listed,
                   Link link)
    : settings(std::move(settings)),
      loop_(loop),
      link_(std::move(link)),
      conversation_(std::make_shared<Conversation>(this->settings, listed, link_)) {
  door_->loop = &loop;
}

Provider::~Provider() {
  const std::scoped_lock lock(door_->mutex);
  door_->loop = nullptr;
}

// The threads serve the whole process, so the work may outlive the wallet and its loop.
template <class Work, class Done>
void Provider::off_loop(Work work, Done done) {
  link_.run_off_loop([door = door_, conversation = conversation_, work = std::move(work),
                      done = lifetime_.guard(std::move(done))]() mutable {
    auto result = attempt_to_answer([&] { return work(*conversation); });
    const std::scoped_lock lock(door->mutex);
    if (door->loop == nullptr) return;
    door->loop->post([done = std::move(done), result = std::move(result)]() mutable {
      done(std::move(result));
    });
  });
}

Provider::Published Provider::metadata_for(std::string_view token) const {
  const std::scoped_lock lock(mutex_);
  if (!published_ || loop_.now() - published_at_ > kUsableFor) return nullptr;
  const bool may_fetch = !tried_at_ || loop_.now() - *tried_at_ >= kBetweenFetches;
  return may_fetch && published_->keys.lacks_key_of(token) ? nullptr : published_;
}

bool Provider::is_due() const {
  const std::scoped_lock lock(mutex_);
  return loop_.now() - published_at_ > kFreshFor / 2 &&
         (!tried_at_ || loop_.now() - *tried_at_ >= kBetweenFetches);
}

uint64_t Provider::withdrawals() const {
  const std::scoped_lock lock(mutex_);
  return withdrawals_;
}

void Provider::with_metadata(std::string_view token, Callback<Result<Published>> done) {
  const bool may_fetch =
      !is_fetching_ && (!tried_at_ || loop_.now() - *tried_at_ >= kBetweenFetches);
  // A provider that has just failed is not waited for again, so one that hangs slows few calls.
  const bool has_been_asked = tried_at_ && loop_.now() - *tried_at_ <= kFreshFor;
  if (Published known = metadata_for(token); known && has_been_asked) {
    if (may_fetch && is_due()) fetch();
    return done(std::move(known));
  }
  if (!is_fetching_ && !may_fetch) return done(fail(last_failure_));
  if (waiting_.size() >= kMaxWaiting) return done(fail(kTooManySignIns));
  waiting_.push_back([known = metadata_for(token),
                      done = std::move(done)](const Result<Published>& fetched) mutable {
    done(fetched || !known ? fetched : known);
  });
  if (may_fetch) fetch();
}

void Provider::fetch() {
  is_fetching_ = true;
  off_loop([](const Conversation& conversation) { return conversation.discover(); },
           [this](Result<Metadata> fetched) { on_fetched(std::move(fetched)); });
}

void Provider::on_fetched(Result<Metadata> fetched) {
  is_fetching_ = false;
  if (!fetched) {
    if (fetched.error().message != last_failure_.message)
      spdlog::warn("sign-on: {}", fetched.error().message);
    last_failure_ = fetched.error();
  }
  const Result<Published> result = std::move(fetched).map(
      [](Metadata metadata) { return std::make_shared<const Metadata>(std::move(metadata)); });
  {
    const std::scoped_lock lock(mutex_);
    tried_at_ = loop_.now();
    if (result && published_ && !(*result)->keys.has_all_of(published_->keys)) ++withdrawals_;
    if (result) std::tie(published_, published_at_) = std::pair(*result, loop_.now());
  }
  // A callback may end this provider's life.
  for (auto& done : std::exchange(waiting_, {})) done(result);
}

void Provider::redeem(Attempt attempt, std::string code, Callback<Result<Identity>> done) {
  with_metadata("", [this, attempt = std::move(attempt), code = std::move(code),
                     done = std::move(done)](const Result<Published>& metadata) mutable {
    if (!metadata) return done(fail(metadata.error()));
    if (redeeming_ >= kMaxRedeeming) return done(fail(kTooManySignIns));
    ++redeeming_;
    off_loop(
        [metadata = *metadata, attempt, code,
         now_ms = loop_.unix_time_ms()](const Conversation& conversation) {
          return conversation.redeem(*metadata, attempt, code, now_ms);
        },
        [this, done = std::move(done)](Result<Identity> identity) mutable {
          --redeeming_;
          done(std::move(identity));
        });
  });
}

}  // namespace pledger::service::sign_on
