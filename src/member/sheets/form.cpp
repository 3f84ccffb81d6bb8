#include "sheets/form.h"

#include "sheets/text.h"

namespace pledger::sheets {

std::vector<std::pair<std::string, std::string>> Form::options() const {
  std::vector<std::pair<std::string, std::string>> all = own_options;
  for (const Column& column : columns)
    all.emplace_back(column.option(), "The heading of the column with the " + column.noun);
  for (const Verb& verb : verbs) {
    if (verb.has_option) all.emplace_back(verb.option(), "The file's word for " + verb.name);
  }
  return all;
}

Words::Words(const Form& form, const Mapping& mapping) {
  for (const Verb& verb : form.verbs) {
    verbs_.try_emplace(verb.name, &verb);
    for (const std::string& word : verb.other_words) verbs_.try_emplace(word, &verb);
    if (mapping.contains(verb.option())) verbs_[fold(mapping.at(verb.option()))] = &verb;
  }
}

const Verb* Words::find(std::string_view cell) const {
  const auto found = verbs_.find(fold(cell));
  return found != verbs_.end() ? found->second : nullptr;
}

}  // namespace pledger::sheets
