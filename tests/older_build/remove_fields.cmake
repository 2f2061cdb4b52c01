# Copies the schema from FROM to TO, less a field of a device's status, of a switch's status report and of a stored record.
function(copy_without file)
  file(READ ${FROM}/${file} text)
  foreach(pattern IN LISTS ARGN)
    string(REGEX REPLACE "${pattern}" "\\1" shorter "${text}")
    if(shorter STREQUAL text)
      message(FATAL_ERROR "${file} no longer has ${pattern}")
    endif()
    set(text "${shorter}")
  endforeach()
  file(WRITE ${TO}/${file} "${text}")
endfunction()

copy_without(schema.proto "(\n) +sint64 mean_skew = [0-9]+." "(\n) +uint64 bits_out = [0-9]+.")
copy_without(request.proto "(message LogEntry {[^}]*)bytes who = [0-9]+.")
copy_without(schema.cpp "(RouteStats,[^)]*),[ \n]+mean_skew" "(PortReport,[^)]*),[ \n]+bits_out"
             "(RequestLog::Entry,[^)]*),[ \n]+who")
# The structs keep those members, which are then never sent or stored.
copy_without(proto_mapping.hpp "(static_assert.boost::pfr::tuple_size_v<Type>) == BOOST_PP_VARIADIC_SIZE.__VA_ARGS__.")
