// IS-05 v1.1's parameters of one sender or receiver: what they are, what they may become, and the route they mean.
#pragma once

#include "api/nmos/catalogue.hpp"

namespace corvane::api::nmos {

inline constexpr char kImmediate[] = "activate_immediate";
inline constexpr char kAbsolute[] = "activate_scheduled_absolute";
inline constexpr char kRelative[] = "activate_scheduled_relative";

/// "sender_id" at a receiver, and "receiver_id" at a sender.
const char* peer_key(const Terminal& terminal);

/// Nanoseconds. Empty unless it is "seconds:nanoseconds", of a time that can be counted.
std::optional<std::int64_t> parse_tai(const Json& text);

Json no_activation();
Json constraints_of(const show::Show& show, const Terminal& terminal);

/// As /active has them: of a sender, or of a receiver that plays `route` or else nothing.
Json parameters_of(const show::Show& show, const Catalogue& catalogue, const Terminal& terminal,
                   const media::Route* route);

/// `staged` after a PATCH. Throws BadRequest.
Json patched(const show::Show& show, const Terminal& terminal, Json staged, const Json& patch);

/// Takes the SDP of `active` out of `staged`, if that now asks for other groups from another source.
void drop_old_file(const Json& active, Json& staged);

/// If an apply has moved `stream`, moves it and those legs of `staged` that ask for it.
void follow_move(const show::Show& show, media::Stream& stream, Json& staged);

/// With a value in place of each "auto".
Json resolved(const show::Show& show, const Terminal& terminal, Json staged);

/// For parameters that were kept: a sender's source port changes with its device's addresses.
Json with_present_port(const show::Show& show, const Terminal& terminal, Json parameters);

/// The show's stream that a receiver's resolved parameters ask for, or zero. It may have been removed. Throws
/// BadRequest.
Uid own_stream_in(const show::Show& show, std::uint32_t plant, std::span<const control::ListedDevice> devices,
                  const Json& parameters);

/// The edit that they ask for, where they meant `own` and `feeding` has its output now. Throws BadRequest.
control::Edit edit_for(const show::Show& show, const Terminal& receiver, const Json& parameters, Uid own,
                       const media::Route* feeding);

/// Gives `edit` the crew's name for its foreign stream, if the receiver `had` that. Another name is another source.
void keep_name(const control::ListedRoute& had, control::Edit& edit);

/// The edit that gives a route its backup source again, as far as that still fits, if `edit` brings the route back.
std::optional<control::Edit> backup_again(const show::Show& show, const control::ListedRoute& had,
                                          const control::Edit& edit);

}  // namespace corvane::api::nmos
