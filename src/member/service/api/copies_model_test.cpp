// Every short history of a party with two machines, on the real service, against the rule of
// journal/which-copy-replaces-which.md. The model knows only which machine has moved on since each
// disk was imaged. Set PLEDGER_MODEL_STEPS for longer histories.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "service/testing/story.h"
#include "testing/known_bug.h"

namespace pledger::service::copies_model_test {
namespace {

using Image = std::shared_ptr<wallet::MemoryStorage>;

enum class Origin : uint8_t {
  unused,            // The first wallet has run, and has made no transaction.
  release_0_5,       // The same, under that release.
  release_0_4,       // It has clerks and requests.
  two_copies_of_0_4  // The second was made last, so it has met the first only in its past.
};
constexpr std::array kOriginNames{"unused", "release_0_5", "release_0_4", "two_copies_of_0_4"};

enum class Step : uint8_t {
  work,          // Confirm if need be, end both tokens and issue others.
  draw,          // A request with no mark.
  back_up,       // It also serves as an image.
  put_back,      // That image, with no command.
  restore,       // That backup by the runbook, and then work.
  trial,         // Of a backup with a request and a mark pending, while its wallet is off.
  work_at_copy,  // `wallet restore --beside` comes first, if there is no second copy yet.
  draw_at_copy,
  restore_copy,
  init,     // From the seed on the first machine, and then work.
  replace,  // The same with `wallet restore --replace`.
};
constexpr std::array kStepNames{"work",         "draw",  "back up",      "put back",
                                "restore",      "trial", "work at copy", "draw at copy",
                                "restore copy", "init",  "replace"};
constexpr int kSteps = kStepNames.size();

struct Disk {
  Image storage = std::make_shared<wallet::MemoryStorage>();
  std::string admins_token{};
  std::string clerks_token{};
  int age = 0;  // Its machine's, when it last ran there.
  bool is_restored = false;
  bool replaces_all = false;

  Disk image() const {
    Disk copy = *this;
    copy.storage = storage->after_power_cut();
    return copy;
  }
};

struct Machine {
  Disk disk;
  Disk backup;
  int age = 0;  // Rises with each of its transactions, and when it is replaced.
  std::vector<Disk> past;

  bool exists() const { return !disk.admins_token.empty(); }
  bool is_sound() const { return exists() && !disk.is_restored && disk.age == age; }
};

class Party : TestService {
 public:
  explicit Party(Origin origin) {
    spdlog::set_level(spdlog::level::err);
    reset_admin(first_.disk, {});
    start(first_.disk);
    stop(first_.disk);
    if (origin >= Origin::release_0_4) {
      work_at(first_);
      draw_at(first_);
      write_as_0_4(first_);
    }
    if (origin == Origin::release_0_5) drop_rows(first_.disk, {3, 4});
    first_.backup = first_.disk.image();
    first_.past = {first_.disk.image()};
    if (origin == Origin::two_copies_of_0_4) make_copy_as_0_4();
  }
  ~Party() { spdlog::set_level(level_); }

  bool would_change(Step step) const {
    using enum Step;
    if (step == draw || step == trial) return first_.is_sound();
    if (step == back_up) return first_.is_sound() && first_.backup.age < first_.age;
    if (step == put_back) return first_.backup.age < first_.disk.age;
    if (step == draw_at_copy) return second_.is_sound();
    return step != restore_copy || second_.exists();
  }

  void take(Step step) {
    using enum Step;
    if (step == work) work_at(first_);
    if (step == draw) draw_at(first_);
    if (step == back_up) first_.backup = first_.disk.image();
    if (step == put_back) first_.disk = first_.backup.image();
    if (step == restore) restore_at(first_);
    if (step == trial) try_a_backup();
    if (step == draw_at_copy) draw_at(second_);
    if (step == restore_copy) restore_at(second_);
    if (step == work_at_copy) second_.exists() ? work_at(second_) : make_copy();
    if (step != init && step != replace) return;
    const bool is_restored = step == replace || first_.age + second_.age > 0;
    first_.disk = {.age = first_.age, .is_restored = is_restored, .replaces_all = is_restored};
    reset_admin(first_.disk, {.is_restore = step == replace});
    work_at(first_);
  }

  void check() {
    for (const Machine* machine : {&first_, &second_}) {
      if (machine->is_sound()) {
        EXPECT_EQ(start(machine->disk), "ready\n") << "COPY-4: a sound copy counts as restored";
        EXPECT_TRUE(admits(machine->disk.admins_token));
      }
      for (const Disk& old : machine->past) {
        if (old.age < machine->age) check_outdated(old);
      }
    }
  }

 private:
  // It starts in an outage, in which its tokens ask for money.
  void check_outdated(const Disk& old) {
    const ledger::Position end = ledgers_end();
    set_outage(true);
    storage = old.storage;
    cut_power_and_restart();
    loop.run_for(4s);
    call(old.clerks_token, "POST /v1/requests", draw("UNWANTED", "1"));
    set_outage(false);
    wait_until_ready();
    loop.run_for(3s);
    EXPECT_EQ(call("", "GET /readyz").text, "restored\n") << "COPY-1: an old image goes on";
    EXPECT_FALSE(admits(old.clerks_token) || admits(old.admins_token));
    EXPECT_EQ(ledgers_end(), end) << "COPY-1: an ended token has acted";
  }

  void work_at(Machine& machine) {
    Disk& disk = machine.disk;
    const bool is_sound = machine.is_sound();
    if (!is_sound && !disk.is_restored) {  // The wallet itself tells its operator so.
      EXPECT_EQ(start(disk), "restored\n") << "COPY-1: an old image goes on";
      stop(disk);
      reset_admin(disk, {});
    }
    ASSERT_EQ(start(disk), is_sound ? "ready\n" : "restored\n") << (is_sound ? "COPY-4" : "COPY-9");
    ASSERT_TRUE(admits(disk.admins_token));
    if (!is_sound) {
      EXPECT_EQ(send(confirmation_of_restore(disk.admins_token)).status, 200);
    }
    call(disk.admins_token, "POST /v1/clerks", {{"name", "ann"}, {"roles", {"enter"}}});
    disk.clerks_token = call(disk.admins_token, "POST /v1/clerks/ann/token").json().at("token");
    disk.admins_token = call(disk.admins_token, "POST /v1/clerks/admin/token").json().at("token");
    disk.is_restored = false;
    if (std::exchange(disk.replaces_all, false) && second_.exists()) ++second_.age;
    move_on(machine);
  }

  void draw_at(Machine& machine) {
    start(machine.disk);
    EXPECT_EQ(call(machine.disk.admins_token, "POST /v1/requests?wait=30", next_draw()).status, 200)
        << "COPY-4: a sound copy has lost its tokens";
    move_on(machine);
  }

  void restore_at(Machine& machine) {
    machine.disk = restored(machine.backup);
    work_at(machine);
  }

  Disk restored(const Disk& backup) {
    Disk disk = backup.image();
    Provenance provenance = Provenance::load(*disk.storage).value();
    provenance.note_put_back();
    EXPECT_TRUE(provenance.save(*disk.storage));
    disk.is_restored = true;
    reset_admin(disk, {.is_restore = true});
    return disk;
  }

  void try_a_backup() {
    Disk& live = first_.disk;
    start(live);
    set_outage(true);
    EXPECT_EQ(call(live.admins_token, "POST /v1/requests", next_draw()).status, 202);
    context().restore.on_change_of_access();
    stop(live);
    storage = restored(live).storage;
    cut_power_and_restart();
    set_outage(false);
    loop.run_for(10s);
    EXPECT_EQ(start(live), "ready\n") << "COPY-4: a trial has unseated the live wallet";
    loop.run_for(5s);
    move_on(first_);
  }

  void make_copy() {
    second_.disk.is_restored = true;
    reset_admin(second_.disk, {.is_restore = true, .new_copy = wallet::CopyId{1}});
    work_at(second_);
    second_.backup = second_.disk.image();
  }

  // That release declared nothing. The first copy is restored, and runs while the second is made.
  void make_copy_as_0_4() {
    const auto id_of = [this](const Disk& disk) {
      start(disk);
      return context().marks.store_id();
    };
    const auto meet = [](const Disk& disk, wallet::StoreId other) {
      EXPECT_TRUE(disk.storage->apply_and_sync(
          {.tables = {{"other_stores.1", {{encode(other), encode(other)}}}}}));
    };
    write_as_0_4(first_, /*has_met_other_copy=*/true);
    const Disk before_its_restore = first_.disk.image();
    EXPECT_TRUE(wallet::Marks::name_new_store(*first_.disk.storage));
    work_at(first_);
    meet(second_.disk, id_of(first_.disk));
    reset_admin(second_.disk, {});
    EXPECT_TRUE(Provenance{.has_place = true}.save(*second_.disk.storage));
    work_at(second_);
    meet(first_.disk, id_of(second_.disk));
    write_as_0_4(first_, /*has_met_other_copy=*/true);
    write_as_0_4(second_);
    first_.past.push_back(before_its_restore);
  }

  static void write_as_0_4(Machine& machine, bool has_met_other_copy = false) {
    const Provenance old{.generation = 2, .has_place = has_met_other_copy};
    EXPECT_TRUE(old.save(*machine.disk.storage));
    drop_rows(machine.disk, {1, 2, 3, 4});
    machine.backup = machine.disk.image();
    machine.past = {machine.disk.image()};
  }

  static void drop_rows(const Disk& disk, std::initializer_list<uint8_t> keys) {
    wallet::WriteBatch batch;
    for (const uint8_t key : keys) batch.tables["provenance.1"][Bytes{key}] = std::nullopt;
    EXPECT_TRUE(disk.storage->apply_and_sync(batch));
  }

  void reset_admin(Disk& disk, Repair repair) {
    disk.admins_token = random_token();
    repair.administrator = {kFirstAdministrator,
                            {kAllRoles.begin(), kAllRoles.end()},
                            "",
                            hash_token(disk.admins_token)};
    repair.issued_at = ledgers_end();
    EXPECT_TRUE(Restore::reset_administrator(*disk.storage, repair));
  }

  // Returns the word of `/readyz`. The disk stays as it is until `stop`.
  std::string start(const Disk& disk) {
    storage = disk.storage;
    cut_power_and_restart();
    wait_until_ready();
    return call("", "GET /readyz").text;
  }
  void stop(Disk& disk) {
    loop.run_for(2s);
    disk.storage = storage->after_power_cut();
  }
  void move_on(Machine& machine) {
    stop(machine.disk);
    machine.disk.age = ++machine.age;
    machine.past.push_back(machine.disk.image());
  }

  void set_outage(bool is_out) {
    for (auto& relay : network.relays) relay.refuses = is_out;
  }
  bool admits(const std::string& token) { return call(token, "GET /v1/session").status == 200; }
  json next_draw() { return draw(std::to_string(++draws_), "1"); }

  const spdlog::level::level_enum level_ = spdlog::get_level();
  Machine first_;
  Machine second_;
  int draws_ = 0;
};

// Checks the history, and each longer one that begins with it.
void explore(Origin origin, std::vector<Step> steps, size_t length) {
  using enum Step;
  // The last test has what a restore does to two such copies.
  const bool restores =
      steps.back() == put_back || steps.back() == restore || steps.back() >= restore_copy;
  if (restores && origin == Origin::two_copies_of_0_4) return;
  Party party(origin);
  std::string story = kOriginNames.at(static_cast<size_t>(origin));
  for (const Step step : steps) {
    if (!party.would_change(step)) return;
    story += fmt::format(", {}", kStepNames.at(static_cast<size_t>(step)));
    party.take(step);
  }
  party.check();
  ASSERT_FALSE(::testing::Test::HasFailure()) << story;
  if (steps.size() == length) return;
  steps.emplace_back();
  for (int next = 0; next < kSteps && !::testing::Test::HasFailure(); ++next) {
    steps.back() = static_cast<Step>(next);
    explore(origin, steps, length);
  }
}

// The parameters are the origin and the first step.
class EveryHistory : public ::testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(EveryHistory, EndsEachOutdatedStoreAndNoSoundOne) {
  const auto [origin, step] = GetParam();
  const char* stated = std::getenv("PLEDGER_MODEL_STEPS");  // NOLINT(concurrency-mt-unsafe)
  explore(static_cast<Origin>(origin), {static_cast<Step>(step)},
          stated != nullptr ? std::stoul(stated) : 3);
}

INSTANTIATE_TEST_SUITE_P(Copies, EveryHistory,
                         ::testing::Combine(::testing::Range(0, int{kOriginNames.size()}),
                                            ::testing::Range(0, kSteps)));

TEST(Copies, RestoringOneOfTwoThatRelease04MadeLeavesTheOtherItsTokens) {
  Party party(Origin::two_copies_of_0_4);
  party.take(Step::restore);
  const pledger::testing::KnownBug known("COPY-4");
  party.check();
}

}  // namespace
}  // namespace pledger::service::copies_model_test
