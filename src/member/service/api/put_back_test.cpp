// A wallet whose whole machine is put back from an image, so that only the ledger can tell it so.
#include "crypto/random.h"
#include "service/testing/story.h"

namespace pledger::service {
namespace {

using Image = std::shared_ptr<wallet::MemoryStorage>;

class PutBack : public Story {
 protected:
  Image take_image() {
    loop.run_for(2s);
    return storage->after_power_cut();
  }
  void start_on(const Image& image) {
    storage = image;
    cut_power_and_restart();
  }
  bool is_restored_on(const Image& image) {
    start_on(image);
    wait_until_ready();
    return call("", "GET /readyz").text == "restored\n";
  }
  Repair restore_with(const Clerk& admin) const {
    return {.id = crypto::random<decltype(Repair::id)>(),
            .administrator = admin,
            .is_restore = true,
            .issued_at = ledgers_end()};
  }
  // Another store of the party, made from the seed. It has not run yet.
  Image from_seed(std::optional<wallet::CopyId> new_copy = {}) const {
    const Image store = std::make_shared<wallet::MemoryStorage>();
    Repair restore = restore_with(admin_);
    restore.new_copy = new_copy;
    EXPECT_TRUE(Restore::reset_administrator(*store, restore));
    return store;
  }
  // One that has been declared to run beside the first, and enters requests while that is stopped.
  Image new_copy() {
    EXPECT_TRUE(is_restored_on(from_seed(wallet::random_copy_id())));
    EXPECT_EQ(send(confirmation_of_restore()).status, 200);
    Image copy = take_image();
    EXPECT_TRUE(Staff::install(*copy, {"enterer", {Role::enter}, "", hash_token("enterer")}));
    return copy;
  }
  // Its transaction is on its way when the machine fails, and arrives after the delay.
  void send_slowly(net::HttpRequest request, Duration delay = 20s) {
    const bool is_order = request.target == "/v1/requests";
    begin(std::move(request));
    // One of several copies sends no request before it has had a confirmation.
    if (is_order && !context().restore.is_only_copy()) {
      const size_t calls = network.envelopes.size();
      ASSERT_TRUE(loop.run_until([&] { return network.envelopes.size() > calls; }, 1s));
    }
    for (auto& validator : network.validators) validator.extra_delay = delay;
    loop.run_for(2s);
    for (auto& validator : network.validators) validator.extra_delay = {};
  }
  void lose_a_slow_draw(const std::string& ref) {
    send_slowly(request_by("enterer", "POST /v1/requests", draw(ref, "1").dump()));
  }
  Response administer(std::string_view line, const json& body = {}) {
    return call("administrator", line, body);
  }
  json are_changes_recorded() { return administer("GET /v1/clerks").json()["recorded"]; }

  std::vector<wallet::FakeNetwork::Envelope> transactions_sent() {
    auto sent = network.envelopes;
    std::erase_if(sent,
                  [](auto& one) { return !std::holds_alternative<ledger::Record>(one.call); });
    return sent;
  }

  const Clerk admin_{"admin", {kAllRoles.begin(), kAllRoles.end()}, "", hash_token("admin")};
};

using Change = std::pair<std::string, json>;
class EachChange : public PutBack, public ::testing::WithParamInterface<Change> {};

TEST_P(EachChange, IsMissedByAnEarlierImageAndByNoLaterOne) {
  const Image before = take_image();
  const Response changed = administer(GetParam().first, GetParam().second);
  ASSERT_THAT(changed.status, ::testing::AnyOf(200, 201));
  EXPECT_FALSE(is_restored_on(storage->after_power_cut()));
  EXPECT_TRUE(is_restored_on(before));
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

INSTANTIATE_TEST_SUITE_P(PutBack, EachChange,
                         ::testing::Values(Change{"DELETE /v1/clerks/enterer", {}},
                                           Change{"POST /v1/clerks", {{"name", "joiner"}}},
                                           Change{"PATCH /v1/clerks/both", {{"roles", {"view"}}}},
                                           Change{"POST /v1/clerks/enterer/token", {}},
                                           Change{"DELETE /v1/clerks/enterer/token", {}},
                                           Change{"PUT /v1/policy",
                                                  {{"approval_above", "100.00"}}}));

TEST_F(PutBack, AClerkIsRemovedAtOnceWithNoLedgerAndTheMarkFollowsEvenAfterARestart) {
  const Image before = take_image();
  set_validators(Validator::unavailable);
  const auto removal = begin(request_by("administrator", "DELETE /v1/clerks/enterer"));
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
  loop.run_for(11s);
  EXPECT_EQ(removal->status, 202);
  EXPECT_EQ(removal->json()["recorded"], false);

  cut_power_and_restart();
  EXPECT_EQ(are_changes_recorded(), false);
  EXPECT_EQ(administer("DELETE /v1/clerks/both").status, 202);
  set_validators(Validator::up);
  loop.run_for(30s);
  EXPECT_EQ(are_changes_recorded(), true);
  EXPECT_TRUE(is_restored_on(before));
}

TEST_F(PutBack, AChangeMadeWhileAMarkIsProvedGetsAMarkOfItsOwn) {
  begin(request_by("administrator", "DELETE /v1/clerks/nobody"));
  loop.run_for(900ms);
  const Image between = storage->after_power_cut();
  ASSERT_EQ(administer("DELETE /v1/clerks/enterer").status, 200);
  EXPECT_TRUE(is_restored_on(between));
}

TEST_F(PutBack, ChangesMadeOnTheImageBeforeItReachesTheLedgerHideNothing) {
  const Image before = take_image();
  ASSERT_EQ(administer("DELETE /v1/clerks/almighty").status, 200);
  for (auto& relay : network.relays) relay.silent = true;
  start_on(before);
  EXPECT_EQ(call("almighty", "POST /v1/disclosure/viewing-key").code(), "catching_up");
  for (const std::string name : {"nobody", "viewer", "both"}) {
    EXPECT_EQ(call("almighty", "DELETE /v1/clerks/" + name).status, 202);
  }
  for (auto& relay : network.relays) relay.silent = false;
  wait_until_ready();
  EXPECT_EQ(call("almighty", "GET /v1/session").code(), "not_signed_in");
}

TEST_F(PutBack, AnAdministratorWhoIsRemovedWhileAPasswordIsHashedAddsNobody) {
  const json heir = {
      {"name", "heir"}, {"roles", {"administer"}}, {"password", "long enough to do"}};
  const auto added = begin(request_by("almighty", "POST /v1/clerks", heir.dump()));
  ASSERT_EQ(administer("DELETE /v1/clerks/almighty").status, 200);
  EXPECT_EQ(added->code(), "not_signed_in");
}

TEST_F(PutBack, ACrashAtAnyMomentOfAChangeIsNoRestore) {
  for (Duration moment{}; moment < 2s; moment += 100ms) {
    begin(request_by("administrator", "POST /v1/clerks/nobody/token"));
    loop.run_for(moment);
    ASSERT_FALSE(is_restored_on(storage));
    loop.run_for(5s);
    ASSERT_EQ(are_changes_recorded(), true);
  }
}

TEST_F(PutBack, AWalletWithASecondCopyMissesItsOwnChangesAndNotTheOthers) {
  Image first = take_image();
  ASSERT_FALSE(is_restored_on(new_copy()));
  ASSERT_EQ(call("admin", "POST /v1/clerks", {{"name", "joiner"}}).status, 201);
  EXPECT_FALSE(is_restored_on(first));
  first = take_image();
  ASSERT_EQ(administer("DELETE /v1/clerks/enterer").status, 200);
  EXPECT_TRUE(is_restored_on(first));
}

TEST_F(PutBack, NeitherOfTwoCopiesTakesBackTheOthersAnswerWhenItRestartsInAnOutage) {
  const Image alone = take_image();
  const Image second = new_copy();
  ASSERT_FALSE(is_restored_on(alone));
  const Image first = take_image();
  for (const auto& [answering, restarting, ref] :
       {std::tuple(first, second, "a"), std::tuple(second, first, "b")}) {
    ASSERT_FALSE(is_restored_on(answering));
    ASSERT_EQ(enter(draw(ref, "1")).status, 200);
    loop.run_for(1s);
    for (auto& relay : network.relays) relay.refuses = true;
    start_on(restarting);
    loop.run_for(4s);
    EXPECT_EQ(enter(draw(ref, "1")).code(), "catching_up") << ref;
    for (auto& relay : network.relays) relay.refuses = false;
  }
}

TEST_F(PutBack, AnImageFromBeforeARestoreIsNoticedAtAPartyWithTwoCopies) {
  const Image image = take_image();
  new_copy();
  put_back(image->after_power_cut());
  wait_until_ready();
  ASSERT_EQ(call("admin", "DELETE /v1/clerks/enterer").status, 200);

  EXPECT_TRUE(is_restored_on(image));
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

TEST_F(PutBack, AWalletWithASecondCopyMissesItsOwnRequestsAndNotTheOthers) {
  Image first = take_image();
  ASSERT_FALSE(is_restored_on(new_copy()));
  ASSERT_EQ(enter(draw("other", "1")).status, 200);
  EXPECT_FALSE(is_restored_on(first));
  first = take_image();
  ASSERT_EQ(enter(draw("own", "1")).status, 200);
  EXPECT_FALSE(is_restored_on(storage));
  EXPECT_TRUE(is_restored_on(first));
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

TEST_F(PutBack, ALostRequestThatCommitsAfterTheImageHasCaughtUpIsNoticed) {
  const Image before = take_image();
  lose_a_slow_draw("lost");
  ASSERT_FALSE(is_restored_on(before));
  ASSERT_EQ(drawn(), "301.00");
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

TEST_F(PutBack, ALostRequestIsNoticedThoughAClerkHasEnteredItAgain) {
  const Image before = take_image();
  lose_a_slow_draw("lost");
  ASSERT_FALSE(is_restored_on(before));
  ASSERT_EQ(call("administrator", "PUT /v1/policy", {{"approval_above", "0.50"}}).status, 200);
  ASSERT_EQ(enter(draw("lost", "1")).status, 202);
  ASSERT_EQ(drawn(), "301.00");
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

TEST_F(PutBack, ARequestThatCommitsLongAfterACrashIsNoRestore) {
  lose_a_slow_draw("late");
  ASSERT_FALSE(is_restored_on(storage));
  ASSERT_EQ(drawn(), "301.00");
  EXPECT_EQ(enter(draw("a", "1")).status, 200);
}

TEST_F(PutBack, ACrashAtAnyMomentOfARequestIsNoRestoreThoughAnotherCopyEntersItToo) {
  Image first = take_image();
  Image second = new_copy();
  ASSERT_FALSE(is_restored_on(first));
  for (Duration moment{}; moment < 3s; moment += 100ms) {
    const json order = draw(std::to_string(moment / 1ms), "1");
    begin(request_by("enterer", "POST /v1/requests", order.dump()));
    loop.run_for(moment);
    first = storage->after_power_cut();
    ASSERT_FALSE(is_restored_on(second));
    ASSERT_EQ(enter(order).status, 200);
    second = storage->after_power_cut();
    ASSERT_FALSE(is_restored_on(first));
  }
  EXPECT_EQ(drawn(), "330.00");
}

// The first copy is running when the second's transaction commits, and crashes 0.6 s later. It has
// stopped reading detail files by then, so it waits for up to 3 s before it reads that seal.
class CrashAfterAnotherCopys : public PutBack, public ::testing::WithParamInterface<int> {
 protected:
  bool is_restored_after(const Image& first, const net::HttpRequest& request) {
    for (int seal = 0; seal < 200; ++seal) ledger.seal(true);
    const Image second = new_copy();
    EXPECT_FALSE(is_restored_on(second));
    loop.run_for(5s);
    send_slowly(request, std::chrono::seconds(20 + GetParam()));
    EXPECT_FALSE(is_restored_on(first));
    const ledger::Position end = ledger.seals().back().header.end;
    EXPECT_TRUE(loop.run_until([&] { return ledger.seals().back().header.end > end; }, 60s));
    loop.run_for(600ms);
    return is_restored_on(storage);
  }
};

TEST_P(CrashAfterAnotherCopys, FirstRequestIsNoRestore) {
  EXPECT_FALSE(is_restored_after(
      take_image(), request_by("enterer", "POST /v1/requests", draw("other", "1").dump())));
}

TEST_P(CrashAfterAnotherCopys, FirstMarkIsNoRestoreButALaterUnknownStoreIs) {
  EXPECT_FALSE(is_restored_after(take_image(), request_by("admin", "DELETE /v1/clerks/enterer")));
  const Image first = take_image();
  put_back(first->after_power_cut());
  wait_until_ready();
  ASSERT_EQ(call("admin", "DELETE /v1/clerks/enterer").status, 200);
  EXPECT_TRUE(is_restored_on(first));
}

INSTANTIATE_TEST_SUITE_P(PutBack, CrashAfterAnotherCopys, ::testing::Range(0, 3));

TEST_F(PutBack, ACrashSoonAfterReadingANewCopysMarkIsNoRestore) {
  const Image first = take_image();
  const Image second = new_copy();
  ASSERT_FALSE(is_restored_on(second));
  send_slowly(request_by("admin", "DELETE /v1/clerks/enterer"));
  ASSERT_FALSE(is_restored_on(first));
  const ledger::Position end = ledger.seals().back().header.end;
  ASSERT_TRUE(loop.run_until([&] { return ledger.seals().back().header.end > end; }, 60s));
  loop.run_for(600ms);
  EXPECT_FALSE(is_restored_on(storage));
}

class ImageWithNewCredentials : public PutBack {
 protected:
  // The wallet has just started, and counts as restored.
  std::string code_for_a_removed_admin_on(const Image& image) {
    wait_until_ready();
    EXPECT_EQ(send(confirmation_of_restore()).status, 200);
    EXPECT_EQ(call("admin", "POST /v1/clerks/admin/token").status, 200);
    EXPECT_EQ(call("admin", "GET /v1/session").code(), "not_signed_in");
    EXPECT_TRUE(is_restored_on(image));
    return call("admin", "GET /v1/session").code();
  }
};

TEST_F(ImageWithNewCredentials, FromADeclaredRestore) {
  put_back(take_image());
  EXPECT_EQ(code_for_a_removed_admin_on(storage->after_power_cut()), "not_signed_in");
}

TEST_F(ImageWithNewCredentials, FromARestoreThatAGroupHasYetToMake) {
  const Image image = take_image();
  restores = {restore_with(admin_)};
  start_on(image->after_power_cut());
  EXPECT_EQ(code_for_a_removed_admin_on(image), "not_signed_in");
}

TEST_F(ImageWithNewCredentials, FromANewStoreWhoseFirstSignIsAnothersMark) {
  ASSERT_EQ(administer("DELETE /v1/clerks/nobody").status, 200);
  const Image image = std::make_shared<wallet::MemoryStorage>();
  ASSERT_TRUE(Restore::reset_administrator(*image, {.administrator = admin_}));
  start_on(image->after_power_cut());
  EXPECT_EQ(code_for_a_removed_admin_on(image), "not_signed_in");
}

TEST_F(ImageWithNewCredentials, FromARestoreThatWasDeclaredAgainBeforeAnyMark) {
  put_back(take_image());
  const Image image = storage->after_power_cut();
  put_back(image->after_power_cut());
  EXPECT_EQ(code_for_a_removed_admin_on(image), "not_signed_in");
}

TEST_F(ImageWithNewCredentials, FromARestoreThatTheLedgerCouldNotDate) {
  const Image image = take_image();
  ASSERT_TRUE(Restore::reset_administrator(*image, {.administrator = admin_, .is_restore = true}));
  start_on(image->after_power_cut());
  EXPECT_EQ(code_for_a_removed_admin_on(image), "not_signed_in");
}

TEST_F(ImageWithNewCredentials, FromAGroupsRestoreDoesNotUndoTheOperatorsNextOne) {
  const Image image = take_image();
  const Repair in_the_image = restore_with(admin_);
  restores = {in_the_image};
  ASSERT_TRUE(is_restored_on(image->after_power_cut()));
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);

  Clerk anew = admin_;
  anew.token = hash_token("anew");
  restores = {restore_with(anew), in_the_image};
  ASSERT_TRUE(is_restored_on(image));
  EXPECT_EQ(call("admin", "GET /v1/session").code(), "not_signed_in");
  EXPECT_EQ(call("anew", "GET /v1/session").code(), "");
}

TEST_F(PutBack, AnImageFromBeforeDeclarationsNoticesItsSuccessorAfterAMarkOfItsOwn) {
  send_slowly(request_by("administrator", "DELETE /v1/clerks/nobody"));
  const Image old = storage->after_power_cut();
  ASSERT_TRUE(Provenance{.generation = Provenance::load(*old)->generation}.save(*old));
  ASSERT_TRUE(old->apply_and_sync({.tables = {{"provenance.1", {{Bytes{1}, std::nullopt}}}}}));
  loop.run_for(30s);
  const Image successor = std::make_shared<wallet::MemoryStorage>();
  ASSERT_TRUE(Staff::install(*successor, admin_) && Provenance{.has_place = true}.save(*successor));
  ASSERT_FALSE(is_restored_on(successor));
  ASSERT_EQ(call("admin", "POST /v1/clerks", {{"name", "joiner"}}).status, 201);
  EXPECT_TRUE(is_restored_on(old));
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

// Release 0.4 ran it, and it had met a second copy.
class ImageFromBeforeDeclarations : public PutBack {
 protected:
  void SetUp() override {
    const uint64_t generation = Provenance::load(*old_)->generation;
    ASSERT_TRUE((Provenance{.generation = generation, .has_place = true}.save(*old_)));
    ASSERT_TRUE(old_->apply_and_sync(
        {.tables = {{"provenance.1", {{Bytes{1}, std::nullopt}, {Bytes{3}, std::nullopt}}}}}));
  }
  void let_an_undeclared_store_make_a_mark() {
    const Image other = std::make_shared<wallet::MemoryStorage>();
    ASSERT_TRUE(Staff::install(*other, admin_) && Provenance{.has_place = true}.save(*other));
    ASSERT_FALSE(is_restored_on(other));
    ASSERT_EQ(call("admin", "POST /v1/clerks", {{"name", "joiner"}}).status, 201);
  }

  Image old_ = take_image();
};

TEST_F(ImageFromBeforeDeclarations, TakesAStoreThatItNeverMetForItsSuccessor) {
  let_an_undeclared_store_make_a_mark();
  EXPECT_TRUE(is_restored_on(old_));
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

TEST_F(ImageFromBeforeDeclarations, GoesByDeclarationsOnceItHasCaughtUp) {
  ASSERT_FALSE(is_restored_on(old_));
  const Image upgraded = take_image();
  let_an_undeclared_store_make_a_mark();
  EXPECT_FALSE(is_restored_on(upgraded));
}

TEST_F(PutBack, ConfirmingAWalletThatWasNeverRestoredChangesNothing) {
  const json trail = administer("GET /v1/audit-trail").json();
  EXPECT_EQ(send(confirmation_of_restore("administrator")).status, 200);
  EXPECT_EQ(administer("GET /v1/audit-trail").json(), trail);
}

TEST_F(PutBack, AnImageThatLacksARequestWhichAwaitsApprovalIsNoticed) {
  require_approval_above("100");
  const Image before = take_image();
  ASSERT_EQ(enter(draw("held", "200")).status, 202);
  cut_power_and_restart();
  loop.run_for(10s);
  EXPECT_FALSE(is_restored_on(storage->after_power_cut()));
  EXPECT_TRUE(is_restored_on(before));
}

TEST_F(PutBack, ATrialRestoreThatNobodyChangesReplacesNoStore) {
  const Image live = take_image();
  ASSERT_TRUE(is_restored_on(from_seed()));
  loop.run_for(20s);
  EXPECT_FALSE(is_restored_on(live));
}

TEST_F(PutBack, AStoreThatRunsIsReplacedAsOneThatIsStoppedIs) {
  const Image old = take_image();
  ASSERT_TRUE(is_restored_on(from_seed()));
  send_slowly(confirmation_of_restore());
  ASSERT_FALSE(is_restored_on(old));
  loop.run_for(30s);
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

TEST_F(PutBack, WhatAReplacedStoreStillSendsDoesNotUnseatItsSuccessor) {
  set_validators(Validator::unavailable);
  begin(request_by("administrator", "DELETE /v1/clerks/nobody"));
  begin(request_by("enterer", "POST /v1/requests", draw("late", "1").dump()));
  const Image old = take_image();
  start_on(from_seed());
  set_validators(Validator::up);
  wait_until_ready();
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  const Image successor = take_image();
  ASSERT_TRUE(is_restored_on(old));
  ASSERT_EQ(drawn(), "301.00");
  EXPECT_FALSE(is_restored_on(successor));
}

TEST_F(PutBack, ANewCopyIsNotShutOutByAThiefWhoReplacesAll) {
  const Image copy = from_seed(wallet::random_copy_id());
  ASSERT_TRUE(is_restored_on(from_seed()));
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  ASSERT_TRUE(is_restored_on(copy));
  EXPECT_EQ(call("admin", "GET /v1/session").code(), "");
}

TEST_F(PutBack, TheSeedStillLeadsToANewKeyOnAReplacedWalletAndDoesNothingElse) {
  const Image owners = take_image();
  ASSERT_TRUE(is_restored_on(from_seed()));
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  ASSERT_TRUE(is_restored_on(owners));

  const std::string token = token_of(ledger.genesis().seeds.at(consortium::kMill));
  std::vector<std::string> open;
  for (const Route& route : routes()) {
    if (std::holds_alternative<Anyone>(route.need)) continue;
    const std::string line = route.method + " " + route.path;
    EXPECT_EQ(call(token_of(notes::random_seed()), line).code(), "not_signed_in") << line;
    const std::string code = call(token, line).code();
    if (code != "not_signed_in") open.push_back(code.empty() ? line : line + " needs a body");
  }
  EXPECT_THAT(open, ::testing::UnorderedElementsAre("POST /v1/governance/lock",
                                                    "POST /v1/disclosure/viewing-key",
                                                    "POST /v1/governance/proposals needs a body",
                                                    "POST /v1/governance/consents needs a body"));
}

TEST_F(PutBack, ARemovedClerkCannotTakeOverTheAdminThatAnImageIsAboutToSpare) {
  const Image before = take_image();
  ASSERT_EQ(administer("DELETE /v1/clerks/almighty").status, 200);
  ASSERT_TRUE(
      Restore::reset_administrator(*before, {.administrator = admin_, .issued_at = ledgers_end()}));
  for (auto& relay : network.relays) relay.silent = true;
  start_on(before);
  EXPECT_EQ(call("almighty", "POST /v1/clerks/admin/token").code(), "catching_up");
  for (auto& relay : network.relays) relay.silent = false;
  wait_until_ready();
  EXPECT_EQ(call("almighty", "POST /v1/clerks/admin/token").code(), "not_signed_in");
  EXPECT_EQ(call("admin", "GET /v1/session").code(), "");
}

// The ledger has the declaration of an earlier restore, which the image has yet to read.
class RestoredTwice : public PutBack {
 protected:
  RestoredTwice() {
    put_back(image_->after_power_cut());
    wait_until_ready();
    EXPECT_EQ(send(confirmation_of_restore()).status, 200);
    first_restore_ = take_image();
  }
  void set_silent(bool is_silent) {
    for (auto& relay : network.relays) relay.silent = is_silent;
  }
  std::string new_token_of_enterer() {
    return call("admin", "POST /v1/clerks/enterer/token").json()["token"];
  }

  const Image image_ = take_image();
  Image first_restore_;
};

TEST_F(RestoredTwice, ATokenThatIsIssuedBeforeCatchingUpKeepsWorking) {
  put_back(image_);
  const Response issued = call("admin", "POST /v1/clerks/enterer/token");
  ASSERT_EQ(issued.status, 200);
  EXPECT_EQ(call(issued.json()["token"], "GET /v1/session").code(), "");
  // Its mark was a declaration, so the store before it knows that it has been replaced.
  EXPECT_TRUE(is_restored_on(first_restore_));
}

TEST_F(RestoredTwice, SuchATokenOutlastsARestartAndANewPasswordForAdmin) {
  set_silent(true);
  put_back(image_);
  const std::string token = new_token_of_enterer();
  const Image stopped = take_image();
  ASSERT_TRUE(Restore::reset_administrator(*stopped,
                                           {.administrator = admin_, .issued_at = ledgers_end()}));
  set_silent(false);
  ASSERT_TRUE(is_restored_on(stopped));
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  EXPECT_EQ(enter(draw("a", "1"), token).status, 200);
}

TEST_F(RestoredTwice, AnImageWithSuchATokenEndsItIfItWasRevokedSince) {
  set_silent(true);
  put_back(image_);
  const std::string token = new_token_of_enterer();
  const Image with_token = take_image();
  set_silent(false);
  wait_until_ready();
  ASSERT_EQ(call("admin", "DELETE /v1/clerks/enterer/token").status, 200);

  ASSERT_TRUE(Restore::reset_administrator(*with_token,
                                           {.administrator = admin_, .issued_at = ledgers_end()}));
  ASSERT_TRUE(is_restored_on(with_token));
  EXPECT_EQ(call(token, "GET /v1/session").code(), "not_signed_in");
  EXPECT_EQ(call("admin", "GET /v1/session").code(), "");
}

// The image is of a restored store, which has gone on since.
TEST_F(RestoredTwice, ATokenThatIsEndedWhileItsCallWaitsIsNotHandedOut) {
  put_back(image_);
  const Image unconfirmed = take_image();
  ASSERT_EQ(call("admin", "DELETE /v1/clerks/nobody").status, 200);
  start_on(unconfirmed);
  EXPECT_EQ(call("admin", "POST /v1/clerks/enterer/token").code(), "restored");
}

TEST_F(RestoredTwice, NoPasswordIsSetBeforeCatchingUp) {
  set_silent(true);
  put_back(image_);
  EXPECT_EQ(call("admin", "PATCH /v1/clerks/enterer", {{"password", "long enough to do"}}).code(),
            "catching_up");
}

TEST_F(PutBack, ATrialRestoreSendsNoMarkForWhatAwaitsApproval) {
  require_approval_above("100");
  ASSERT_EQ(enter(draw("held", "200")).status, 202);
  const size_t sent = transactions_sent().size();
  put_back(storage->after_power_cut());
  loop.run_for(10s);
  EXPECT_EQ(transactions_sent().size(), sent);
}

TEST_F(PutBack, AMarkLooksLikeADrawAndIsInNoHistory) {
  const json history = get("/v1/history");
  ASSERT_EQ(administer("DELETE /v1/clerks/nobody").status, 200);
  EXPECT_EQ(get("/v1/history"), history);
  ASSERT_EQ(enter(draw("a", "1")).status, 200);

  const auto sent = transactions_sent();
  ASSERT_EQ(sent.size(), 2U);
  const auto statement_of = [](const auto& envelope) {
    return std::get<ledger::Transaction>(std::get<ledger::Record>(envelope.call)).statement;
  };
  const ledger::Statement mark = statement_of(sent[0]);
  const ledger::Statement drawn = statement_of(sent[1]);
  EXPECT_EQ(mark.contract, drawn.contract);
  EXPECT_EQ(encoded_size(mark), encoded_size(drawn));
  ASSERT_EQ(mark.transcript.size(), 3U);
  EXPECT_EQ(encode(mark.transcript[0], mark.transcript[1]),
            encode(drawn.transcript[0], drawn.transcript[1]));
}

TEST_F(PutBack, AMarkThatIsProvedAgainSharesAsMuchWithItsFirstTryAsADrawDoes) {
  bool suspends = true;
  for (const auto& request :
       {request_by("administrator", "DELETE /v1/clerks/nobody"),
        request_by("enterer", "POST /v1/requests", draw("a", "1").dump()),
        request_by("enterer", "POST /v1/requests", draw("too-much", "900000").dump()),
        request_by("administrator", "DELETE /v1/clerks/both")}) {
    network.envelopes.clear();
    begin(request);
    loop.run_for(900ms);
    ledger.enact(consortium::SetSuspended{"press", std::exchange(suspends, !suspends)});
    loop.run_for(8s);

    std::vector<ledger::Statement> tries;
    for (const auto& sent : transactions_sent()) {
      tries.push_back(std::get<ledger::Transaction>(std::get<ledger::Record>(sent.call)).statement);
    }
    ASSERT_EQ(tries.size(), 2U);
    EXPECT_NE(tries[0].delivery.salt, tries[1].delivery.salt);
    EXPECT_TRUE(tries[0].keys == tries[1].keys);
    EXPECT_TRUE(tries[0].nullifiers == tries[1].nullifiers);
  }
  EXPECT_EQ(are_changes_recorded(), true);
}

// Nothing can show such an image that it is one, so the answer says so and the operator declares
// it.
TEST_F(PutBack, AChangeThatHasNoMarkIsNotCalledRecordedAndADeclaredRestoreKeepsIt) {
  const Image before = take_image();
  set_validators(Validator::unavailable);
  const auto removal = begin(request_by("administrator", "DELETE /v1/clerks/enterer"));
  loop.run_for(11s);
  ASSERT_EQ(removal->status, 202);
  EXPECT_EQ(removal->json()["recorded"], false);
  put_back(before);
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

}  // namespace
}  // namespace pledger::service
