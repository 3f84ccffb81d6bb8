#include "host/data_folder.h"

#include <sys/stat.h>

#include <fstream>

#include "host/folder.h"
#include "host/register.h"

namespace pledger::host {

namespace fs = std::filesystem;

Result<std::optional<Bytes>> read_if_there(const fs::path& file) {
  if (std::error_code unknown; !exists(file, unknown) && !unknown) return std::nullopt;
  return read_file(file).map([](Bytes bytes) { return std::optional(std::move(bytes)); });
}

std::string DataFolder::name_of(const fs::path& file) const {
  const std::string& root = root_.native();
  PLEDGER_CHECK(file.native().starts_with(root));
  return file.native().substr(root.size() + (root.ends_with('/') ? 0 : 1));
}

Result<std::vector<std::string>> DataFolder::labels() const {
  return register_ ? register_->labels() : labels_in(root_);
}

Result<std::optional<Bytes>> DataFolder::read(const fs::path& file) const {
  return register_ ? register_->file(name_of(file)) : read_if_there(file);
}

Result<> DataFolder::write(const fs::path& file, ByteView content) const {
  if (register_) return register_->write({{name_of(file), to_bytes(content)}});
  return write_file(file, content, Access::owner_only);
}

Result<> DataFolder::note(const fs::path& file, ByteView content) const {
  if (!register_) return write(file, content);
  register_->write_soon(name_of(file), to_bytes(content));
  return {};
}

// A new flag takes no descriptor, so a lack of those loses none.
void DataFolder::set(const fs::path& flag) const {
  if (register_) return register_->write_soon(name_of(flag), Bytes());
  if (::mknod(flag.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0) != 0 && errno != EEXIST)
    const std::ofstream made(flag);
}

void DataFolder::clear(const fs::path& flag) const {
  if (register_) return register_->write_soon(name_of(flag), std::nullopt);
  std::error_code costs_only_work;
  fs::remove(flag, costs_only_work);
}

bool DataFolder::is_set(const fs::path& flag) const {
  if (register_) return register_->file(name_of(flag)).has_value();
  std::error_code unknown;
  return fs::exists(flag, unknown) || unknown;
}

}  // namespace pledger::host
