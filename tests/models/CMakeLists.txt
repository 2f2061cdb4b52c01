# Each model is one program. The tests run its quick cases, and the target `models` runs them all.
add_custom_target(models)
foreach(model names register requests spare table)
  add_executable(${model}_model ${model}.cpp)
  add_test(NAME models.${model} COMMAND ${model}_model quick)
  add_custom_target(check_${model}_model COMMAND ${model}_model)
  add_dependencies(models check_${model}_model)
endforeach()
