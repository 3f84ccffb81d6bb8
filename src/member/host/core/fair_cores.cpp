#include "host/core/fair_cores.h"

#include "base/check.h"
#include "host/core/bulkhead.h"
#include "host/core/start_limit.h"

namespace pledger::host {

class FairCores::Queue {
 public:
  struct Place {
    size_t cores_held = 0;
    uint64_t arrival = 0;
    auto operator<=>(const Place&) const = default;
  };

  explicit Queue(size_t cores) : limit_(cores) {}

  // Returns nothing if it has taken a core. Otherwise `grant` runs, on any thread, once it has.
  std::optional<Place> take_or_wait(size_t cores_held, Task grant) {
    const std::scoped_lock lock(mutex_);
    if (load_.busy < limit_.get()) {
      load_.most_busy = std::max(load_.most_busy, ++load_.busy);
      return std::nullopt;
    }
    return waiting_.emplace(Place{cores_held, arrivals_++}, std::move(grant)).first->first;
  }

  void move_up(Place& place, size_t cores_held) {
    const std::scoped_lock lock(mutex_);
    auto waiter = waiting_.extract(place);
    if (!waiter) return;
    place.cores_held = cores_held;
    waiter.key() = place;
    waiting_.insert(std::move(waiter));
  }

  void give_back() {
    std::unique_lock lock(mutex_);
    PLEDGER_CHECK(load_.busy > 0);
    --load_.busy;
    grant_free_cores(lock);
  }

  void on_made(Duration held_up) {
    std::unique_lock lock(mutex_);
    limit_.on_made(held_up, load_.busy);
    grant_free_cores(lock);
  }

  void forget_waiters() {
    const std::scoped_lock lock(mutex_);
    waiting_.clear();
  }

  Load load() {
    const std::scoped_lock lock(mutex_);
    return {load_.busy, load_.most_busy, waiting_.size()};
  }

 private:
  void grant_free_cores(std::unique_lock<std::mutex>& lock) {
    std::vector<Task> grants;
    while (!waiting_.empty() && load_.busy < limit_.get()) {
      load_.most_busy = std::max(load_.most_busy, ++load_.busy);
      grants.push_back(std::move(waiting_.extract(waiting_.begin()).mapped()));
    }
    lock.unlock();
    for (Task& grant : grants) grant();
  }

  StartLimit limit_;
  std::mutex mutex_;
  Load load_;
  uint64_t arrivals_ = 0;
  std::map<Place, Task> waiting_;
};

class FairCores::Share final : public wallet::Proving {
 public:
  Share(Loop& loop, const Options& options, std::shared_ptr<Queue> queue)
      : loop_(loop), holding_(std::make_shared<Holding>(loop, options, std::move(queue))) {}

  size_t slots() const override { return holding_->pooled.slots(); }
  Duration proof_time() const override { return holding_->pooled.proof_time(); }

  void prove(const ledger::LedgerId& ledger, wallet::Built built,
             Callback<Result<ledger::Transaction>> done) override {
    holding_->pooled.prove(ledger, std::move(built),
                           [holding = holding_, done = std::move(done)](auto proved) mutable {
                             done(std::move(proved));
                           });
  }

  Core take_core(Task try_again) override {
    if (turn_) return std::exchange(turn_, nullptr);
    try_again_ = std::move(try_again);
    if (holding_->place) return nullptr;
    holding_->place = holding_->queue->take_or_wait(
        holding_->cores, [&loop = loop_, self = std::weak_ptr(self_), queue = holding_->queue] {
          loop.post([self, core = taken_from(queue)]() mutable {
            if (!self.expired()) (*self.lock())->use_turn(std::move(core));
          });
        });
    return holding_->place ? nullptr : counted(taken_from(holding_->queue));
  }

  void on_made(Duration took) override {
    holding_->queue->on_made(took - holding_->pooled.last_proof_time());
  }

 private:
  struct Holding {
    Holding(Loop& loop, const Options& options, std::shared_ptr<Queue> queue)
        : workers(loop, options.workers),
          pooled(loop, workers, options.prover, std::min(options.cores, options.most_for_one),
                 options.proof_time),
          queue(std::move(queue)) {}

    ContainedWorkers workers;
    wallet::PooledProving pooled;
    const std::shared_ptr<Queue> queue;
    size_t cores = 0;
    std::optional<Queue::Place> place;
  };

  static Core taken_from(const std::shared_ptr<Queue>& queue) {
    return {queue.get(), [queue](void*) { queue->give_back(); }};
  }

  Core counted(Core core) {
    ++holding_->cores;
    return {holding_.get(), [holding = holding_, core = std::move(core)](void*) {
              --holding->cores;
              if (holding->place) holding->queue->move_up(*holding->place, holding->cores);
            }};
  }

  void use_turn(Core core) {
    holding_->place.reset();
    turn_ = counted(std::move(core));
    std::exchange(try_again_, nullptr)();
    turn_.reset();
  }

  Loop& loop_;
  const std::shared_ptr<Holding> holding_;
  const std::shared_ptr<Share*> self_ = std::make_shared<Share*>(this);
  Task try_again_;
  Core turn_;  // While `try_again_` runs.
};

FairCores::FairCores(const Options& options)
    : options_(options), queue_(std::make_shared<Queue>(options.cores)) {}

FairCores::~FairCores() { queue_->forget_waiters(); }

std::unique_ptr<wallet::Proving> FairCores::share_on(Loop& loop) const {
  return std::make_unique<Share>(loop, options_, queue_);
}

FairCores::Load FairCores::load() const { return queue_->load(); }

}  // namespace pledger::host
