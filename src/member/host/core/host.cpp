#include "host/core/host.h"

#include "base/parallel.h"

namespace pledger::host {

Host::Host(const Ports& ports, const Options& options)
    : reading_loop_(ports.reading.loop),
      loops_(ports.lanes),
      mailroom_(ports.reading, ports.disk, ports.mail, std::bind_front(&Host::on_post, this),
                ports.mail_replication),
      cores_(std::in_place, ports.provers) {
  const auto collect = [this](Seat seat, const Claim& claim, Callback<Result<Bundle>> done) {
    auto answer = [&loop = loop_of(seat), done = std::move(done)](Result<Bundle> bundle) mutable {
      loop.post([done = std::move(done), bundle = std::move(bundle)]() mutable {
        done(std::move(bundle));
      });
    };
    reading_loop_.post(lifetime_.guard([=, this, answer = std::move(answer)]() mutable {
      add_newcomers();
      mailroom_.collect(seat, claim, std::move(answer));
    }));
  };
  const auto on_rest = [this](Seat seat, ledger::SealNumber read) {
    reading_loop_.post(lifetime_.guard([=, this] { mailroom_.on_rest(seat, read); }));
  };
  const size_t most_open = (options.most_open + loops_.size() - 1) / loops_.size();
  for (const auto& [loop, transport] : loops_) {
    lanes_.emplace_back(Lane::Parts{loop, transport, ports.disk, ports.opening, ports.building,
                                    *cores_, ports.reading.check_acts, collect, on_rest, tally_,
                                    most_open, options.linger});
  }
}

// Closing a store waits for several syncs, and thousands may be open.
Host::~Host() {
  constexpr unsigned kClosingThreads = 128;
  std::vector<std::shared_ptr<wallet::Storage>> stores;
  for (const Lane& lane : lanes_) std::ranges::move(lane.stores(), std::back_inserter(stores));
  cores_.reset();
  lanes_.clear();
  for_each_index(stores.size(), kClosingThreads, [&](size_t index) { stores[index].reset(); });
}

template <class Use>
void Host::on_lane_of(Seat seat, Use use) {
  loop_of(seat).post(lifetime_.guard(
      [&lane = lanes_[seat.value % lanes()], use = std::move(use)]() mutable { use(lane); }));
}

Seat Host::add(Member member, size_t lane) {
  PLEDGER_CHECK(lane < lanes());
  const std::scoped_lock lock(mutex_);
  const Seat seat{seats_given_++ * lanes() + lane};
  newcomers_.emplace_back(seat, member.key);
  on_lane_of(seat, [seat, member = std::move(member)](Lane& its) mutable {
    its.add(seat, std::move(member));
  });
  if (newcomers_.size() == 1) reading_loop_.post(lifetime_.guard([this] { add_newcomers(); }));
  return seat;
}

void Host::add_newcomers() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [seat, key] : std::exchange(newcomers_, {})) mailroom_.add(seat, key);
}

Result<> Host::start() {
  add_newcomers();
  return mailroom_.start();
}

void Host::on_post(Post post) {
  auto mail = std::exchange(post.mail, {});
  std::vector<Post> posts(lanes(), post);
  while (!mail.empty()) {
    auto entry = mail.extract(mail.begin());
    posts[entry.key().value % lanes()].mail.insert(std::move(entry));
  }
  for (size_t lane = 0; lane < lanes(); ++lane) {
    on_lane_of({lane},
               [post = std::move(posts[lane])](Lane& its) mutable { its.take(std::move(post)); });
  }
}

void Host::visit(Seat seat, Visit visit) {
  on_lane_of(seat, [seat, visit = std::move(visit)](Lane& lane) mutable {
    lane.visit(seat, std::move(visit));
  });
}

void Host::wake(Seat seat) {
  on_lane_of(seat, [seat](Lane& lane) { lane.wake(seat); });
}

void Host::wake_at_leisure(Seat seat) {
  on_lane_of(seat, [seat](Lane& lane) { lane.wake_at_leisure(seat); });
}

void Host::hurry(Seat seat) {
  on_lane_of(seat, [seat](Lane& lane) { lane.hurry(seat); });
}

void Host::shut(Seat seat, Error why, Task done) {
  on_lane_of(seat, [seat, why = std::move(why), done = std::move(done)](Lane& lane) mutable {
    lane.shut(seat, std::move(why), std::move(done));
  });
}

void Host::let_in(Seat seat) {
  on_lane_of(seat, [seat](Lane& lane) { lane.let_in(seat); });
}

void Host::forget(Seat seat) {
  reading_loop_.post(lifetime_.guard([this, seat] {
    add_newcomers();
    mailroom_.remove(seat);
  }));
}

void Host::on_backed_up(Seat seat, ledger::SealNumber read) {
  reading_loop_.post(lifetime_.guard([=, this] { mailroom_.drop_mail(seat, read); }));
}

}  // namespace pledger::host
