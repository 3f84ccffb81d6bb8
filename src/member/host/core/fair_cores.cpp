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

  explicit Queue(size_t cores) : limit_(cores), own_cores_(cores) {}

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

  void on_made(Instant now, Duration held_up) {
    std::unique_lock lock(mutex_);
    limit_.on_made(now, held_up, load_.busy);
    grant_free_cores(lock);
  }

  void set_remote_cores(size_t cores) {
    std::unique_lock lock(mutex_);
    remote_cores_ = cores;
    limit_.set_most(own_cores_ + cores);
    grant_free_cores(lock);
  }
  size_t remote_cores() const { return remote_cores_; }

  void forget_waiters() {
    const std::scoped_lock lock(mutex_);
    waiting_.clear();
  }

  Load load() {
    const std::scoped_lock lock(mutex_);
    return {load_.busy, load_.most_busy, waiting_.size(), remote_cores_};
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
  const size_t own_cores_;
  std::atomic<size_t> remote_cores_ = 0;
  std::mutex mutex_;
  Load load_;
  uint64_t arrivals_ = 0;
  std::map<Place, Task> waiting_;
};

class FairCores::Share final : public wallet::Proving {
 public:
  Share(Loop& loop, const Options& options, std::shared_ptr<Queue> queue)
      : loop_(loop),
        elsewhere_(options.elsewhere),
        most_for_one_(options.most_for_one),
        holding_(std::make_shared<Holding>(loop, options, std::move(queue))) {}

  size_t slots() const override {
    return std::min(holding_->pooled.slots() + holding_->queue->remote_cores(), most_for_one_);
  }
  Duration proof_time() const override { return holding_->pooled.proof_time(); }

  void prove(const ledger::LedgerId& ledger, wallet::Built built,
             Callback<Result<ledger::Transaction>> done) override {
    if (elsewhere_ == nullptr || holding_->queue->remote_cores() == 0)
      return prove_here(holding_, ledger, std::move(built), std::move(done));
    auto on_answer = [&loop = loop_, holding = holding_, ledger, built, began = loop_.now(),
                      done = std::move(done)](Result<ledger::Transaction> proved) mutable {
      if (!proved) return prove_here(holding, ledger, std::move(built), std::move(done));
      holding->last_proof_time = loop.now() - began;
      done(std::move(proved));
    };
    elsewhere_->prove(
        ledger, std::move(built),
        [&loop = loop_, on_answer = std::move(on_answer)](auto proved) mutable {
          loop.post([on_answer = std::move(on_answer), proved = std::move(proved)]() mutable {
            on_answer(std::move(proved));
          });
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
    holding_->queue->on_made(loop_.now(), took - holding_->last_proof_time);
  }

 private:
  struct Holding {
    Holding(Loop& loop, const Options& options, std::shared_ptr<Queue> queue)
        : workers(loop, options.workers),
          pooled(loop, workers, options.prover, std::min(options.cores, options.most_for_one),
                 options.proof_time),
          queue(std::move(queue)),
          last_proof_time(options.proof_time) {}

    ContainedWorkers workers;
    wallet::PooledProving pooled;
    const std::shared_ptr<Queue> queue;
    Duration last_proof_time;
    size_t cores = 0;
    std::optional<Queue::Place> place;
  };

  static void prove_here(const std::shared_ptr<Holding>& holding, const ledger::LedgerId& ledger,
                         wallet::Built built, Callback<Result<ledger::Transaction>> done) {
    holding->pooled.prove(ledger, std::move(built),
                          [holding, done = std::move(done)](auto proved) mutable {
                            holding->last_proof_time = holding->pooled.last_proof_time();
                            done(std::move(proved));
                          });
  }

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
  ProofsElsewhere* const elsewhere_;
  const size_t most_for_one_;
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

void FairCores::set_remote_cores(size_t cores) { queue_->set_remote_cores(cores); }

FairCores::Load FairCores::load() const { return queue_->load(); }

}  // namespace pledger::host
