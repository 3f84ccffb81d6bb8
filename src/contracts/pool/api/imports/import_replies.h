// What the routes for uploads and for their results share.
#pragma once

#include "contracts/pool/api/imports/import_counts.h"
#include "contracts/pool/api/plugin.h"
#include "service/api/context.h"

namespace pledger::service {

// A payment shows as over its line only once its seal is read, which is after its outcome. If that
// seal is late, `task` runs all the same, and the payment shows as awaiting its bank.
// For acceptances it likewise tries for fresh books.
void when_payments_are_known(Context& context, const Call::Ptr& call,
                             std::span<const Import> imports, Task task);

bool has_acceptances(const Import& import);
// Fails with `catching_up` if only fresh books could tell whether the caller wires an acceptance,
// or if the counts could be behind those that the wallet gave before a restart.
Result<> check_can_show(const Context& context, const Call& call, const Import& import,
                        const ImportCounts::Counts& counts);

// Gives `answer` an array with a view of each, once their payments are counted. It answers the
// call, unless the counting fails. A list does without fresh books, and then counts no acceptance
// as the caller's.
void show_imports(Context& context, const Call::Ptr& call, std::vector<Import> imports,
                  std::function<void(nlohmann::json)> answer, bool is_list = false);

// Whether its reference may be asked afresh, with any content.
bool came_to_nothing(const Context& context, const RequestState& state);

// With the status, reason, receipt and aftermath of whatever holds the row's reference now. If
// nothing does, the status is `unentered`.
nlohmann::json row_json(const Context& context, const WholeRow& whole, std::string_view unentered);

// Saves and begins `import`, unless one has its id already. Either way, that is the answer.
void begin_once(Context& context, const Call::Ptr& call, const Import& import,
                std::vector<sheets::Row> rows, Source source, Slots::Slot until_saved = {});
void reply_with_import(Context& context, const Call::Ptr& call, Import import, bool is_repeat);

}  // namespace pledger::service
