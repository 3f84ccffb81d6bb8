// Every short sequence of images, restores, copies and removals of clerks.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "service/testing/story.h"

namespace pledger::service {
namespace {

enum class Step : uint8_t {
  take_image,
  put_image_back,     // With no command.
  restore_image,      // With `reset-admin --restored`.
  restore_from_seed,  // `wallet restore --replace`.
  reset_admin,
  remove_clerk,
  remove_clerk_at_copy,  // It runs `wallet restore` first, unless a sound copy exists.
};
constexpr std::array kStepNames{"image", "put back", "restore",       "seed",
                                "reset", "remove",   "remove at copy"};
constexpr int kSteps = kStepNames.size();

// A machine's disk, with what the operator knows about it. No step starts a wallet but a removal,
// so images are also taken between a command and the first start.
struct Disk {
  std::shared_ptr<wallet::MemoryStorage> storage = std::make_shared<wallet::MemoryStorage>();
  std::string admins_token{};
  std::string clerks_token{};
  int removals_in_store = 0;       // How many its machine had made when it last ran.
  int removals_before_tokens = 0;  // And when its newest token was issued.
  // If that was for a restore, how many the machine had confirmed by then.
  std::optional<int> restores_before_tokens{};
  bool is_from_seed = false;  // And has made no removal since.

  Disk image() const {
    Disk copy = *this;
    copy.storage = storage->after_power_cut();
    return copy;
  }
};

struct Machine {
  Disk disk;
  int removals = 0;
  int restores = 0;
  std::vector<Disk> past;  // An image from after every step.

  bool counts_as_restored() const {
    return disk.restores_before_tokens || disk.removals_in_store < removals;
  }
  // A restore that was given up for the store before it has a token which that store never had, and
  // so never ended. The next restore ends it.
  bool has_ended_admin_of(const Disk& any) const {
    return any.restores_before_tokens ? *any.restores_before_tokens < restores
                                      : any.removals_before_tokens < removals;
  }
};

class Party : TestService {
 public:
  Party() {
    issue_credentials(first_, {});  // `wallet init`
    image_ = first_.disk.image();
  }

  void take(Step step) {
    using enum Step;
    if (step == take_image) image_ = first_.disk.image();
    if (step == put_image_back || step == restore_image) first_.disk = image_.image();
    if (step == restore_from_seed) first_.disk = {.is_from_seed = true};
    if (step == restore_image || step == restore_from_seed || step == reset_admin) {
      issue_credentials(first_, {.is_restore = step != reset_admin});
    }
    if (step == remove_clerk) remove_clerk_at_first();
    if (step != remove_clerk_at_copy) return;
    if (!copy_is_sound_) {
      second_ = {};
      issue_credentials(second_, {.is_restore = true, .new_copy = wallet::CopyId{++copies_}});
    }
    copy_is_sound_ = true;
    EXPECT_TRUE(remove_clerk_at(second_));
  }

  void check() {
    if (copy_is_sound_) {
      start(second_.disk);
      EXPECT_TRUE(admits(second_.disk.clerks_token)) << "a sound copy counts as restored";
    } else if (copy_is_replaced_) {
      start(second_.disk);
      EXPECT_FALSE(admits(second_.disk.clerks_token)) << "a copy that was replaced goes on";
    }
    for (const Machine* machine : {&first_, &second_}) {
      for (const Disk& old : machine->past) {
        if (old.removals_in_store == machine->removals) continue;
        start(old);
        EXPECT_EQ(call("", "GET /readyz").text, "restored\n");
        EXPECT_FALSE(admits(old.clerks_token)) << "an image undoes a removal";
        EXPECT_EQ(admits(old.admins_token), !machine->has_ended_admin_of(old));
      }
    }
  }

 private:
  void issue_credentials(Machine& machine, Repair repair) {
    Disk& disk = machine.disk;
    disk.admins_token = random_token();
    disk.removals_before_tokens = machine.removals;
    if (repair.is_restore || machine.counts_as_restored()) {
      disk.restores_before_tokens = machine.restores;
    }
    repair.administrator = {
        kFirstAdministrator, {Role::view, Role::administer}, "", hash_token(disk.admins_token)};
    repair.issued_at = ledgers_end();
    EXPECT_TRUE(Restore::reset_administrator(*disk.storage, repair));
    machine.past.push_back(disk.image());
  }

  void start(const Disk& disk) {
    storage = disk.storage;
    cut_power_and_restart();
    wait_until_ready();
  }

  bool admits(const std::string& token) { return call(token, "GET /v1/session").status == 200; }

  void remove_clerk_at_first() {
    const Disk before = first_.disk;
    const bool is_restore = first_.counts_as_restored();
    if (!remove_clerk_at(first_) || !is_restore || before.removals_in_store > 0) return;
    // A store that had never run does not know which copy it is, and so may replace them all.
    if (std::exchange(copy_is_sound_, false)) copy_is_replaced_ = before.is_from_seed;
  }

  // It ends both of the disk's tokens, and issues two more. Returns whether `admin` got in.
  bool remove_clerk_at(Machine& machine) {
    Disk& disk = machine.disk;
    const auto ask = [&](std::string_view line, const json& body = {}) {
      const Response response = call(disk.admins_token, line, body);
      EXPECT_THAT(response.status, ::testing::AnyOf(200, 201)) << line << response.text;
      return response.json();
    };
    start(disk);
    const bool is_restored = call("", "GET /readyz").text == "restored\n";
    EXPECT_EQ(is_restored, machine.counts_as_restored());
    const bool gets_in = admits(disk.admins_token);
    EXPECT_EQ(gets_in, !machine.has_ended_admin_of(disk));
    if (gets_in) {
      if (is_restored) {
        EXPECT_EQ(send(confirmation_of_restore(disk.admins_token)).status, 200);
      }
      if (!disk.clerks_token.empty()) ask("DELETE /v1/clerks/ann");
      ask("POST /v1/clerks", {{"name", "ann"}});
      const std::string clerks = ask("POST /v1/clerks/ann/token").value("token", "");
      const std::string admins = ask("POST /v1/clerks/admin/token").value("token", "");
      ++machine.removals;
      machine.restores += is_restored ? 1 : 0;
      disk = {nullptr, admins, clerks, machine.removals, machine.removals};
    }
    loop.run_for(2s);
    disk.storage = storage->after_power_cut();
    machine.past.push_back(disk.image());
    return gets_in;
  }

  Machine first_;
  Machine second_;
  Disk image_;
  uint32_t copies_ = 0;
  bool copy_is_sound_ = false;
  bool copy_is_replaced_ = false;
};

// The parameter is the first step. Each sequence ends with a removal at the first machine.
class EverySequence : public ::testing::TestWithParam<int> {};

TEST_P(EverySequence, KeepsEachRemovalAndEachSoundStore) {
  constexpr int kLength = 4;
  const auto level = spdlog::get_level();
  spdlog::set_level(spdlog::level::err);
  for (int code = GetParam(); code < std::pow(kSteps, kLength) && !HasFailure(); code += kSteps) {
    Party party;
    std::string story;
    for (int left = kLength, rest = code; left > 0; --left, rest /= kSteps) {
      story += fmt::format("{}, ", kStepNames.at(rest % kSteps));
      party.take(static_cast<Step>(rest % kSteps));
    }
    party.take(Step::remove_clerk);
    party.check();
    EXPECT_FALSE(HasFailure()) << story << "remove";
  }
  spdlog::set_level(level);
}

INSTANTIATE_TEST_SUITE_P(Succession, EverySequence, ::testing::Range(0, kSteps));

}  // namespace
}  // namespace pledger::service
